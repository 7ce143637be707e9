#pragma once

#include <map>
#include <memory>
#include <set>
#include <thread>

#include "agent/host/host.h"
#include "agent/libvirt/domains.h"
#include "os/unix_listener.h"
#include "vmm/key_socket.h"
#include "wire/frames.h"

namespace pageferry {

// Gives the two QEMUs of a domain's move a key, with which they encrypt what they send each other
// past the agents. The source's agent draws the key, and sends it under the agents' TLS. The QEMUs
// are paired by the UUID that each host's libvirtd has for them, and need not be attached. No agent
// keeps a key once its QEMU has it.
class MoveKeys {
 public:
  // If the socket cannot be opened, that is logged, and no QEMU here gets a key.
  explicit MoveKeys(const Host& host);
  ~MoveKeys() { stop_.ring(); }

  // Answers another host's Hello that brings a key, and never waits. Returns nothing while the QEMU
  // has yet to take the key; ask again then.
  std::optional<wire::Frame> answer(const wire::Hello& hello);

  // Whether an agent at that IP address has taken a key from this one.
  bool was_taken_at(const std::string& address) const { return takers_.load().contains(address); }

 private:
  // A domain, and whether the key is for QEMU's stream.
  using Use = std::pair<Uuid, bool>;
  // A QEMU that awaits the key of an incoming move.
  struct Waiter {
    const EventFd* bell = nullptr;  // Rung when `key` is set, and when `taken` has been read.
    std::optional<wire::MoveKey> key;
    std::optional<Result<wire::Prospect>> taken;
  };

  void accept_qemus(const UnixListener& listener);
  Result<> serve(const Fd& socket, const std::string& vm, pid_t process);
  Result<> serve_destination(const Fd& socket, const Use& use);
  Result<wire::Prospect> pass_on(const Fd& socket, const wire::MoveKey& key);
  Result<vmm::KeyMessage> await_message(const Fd& socket);

  const Host& host_;
  Domains domains_{host_.config.libvirt.run_dir};
  const EventFd stop_;
  Synchronized<std::map<Use, Waiter>> waiters_;
  Synchronized<std::multiset<pid_t>> callers_;
  Synchronized<std::set<std::string>> takers_;
  ThreadGroup threads_;
  std::jthread acceptor_;
};

}  // namespace pageferry
