#pragma once

#include <array>
#include <map>
#include <optional>
#include <span>
#include <thread>

#include "link/fault.h"
#include "link/lateness.h"
#include "link/link.h"
#include "link/proxy/connection.h"
#include "link/proxy/poller.h"
#include "link/proxy/wires.h"
#include "link/threads.h"

namespace pageferry::link {

// A thread that moves the bytes of some connections onto the wires and off them again.
// One other thread may call it, and each call returns once the worker has carried it out.
class Worker {
 public:
  Worker(uint32_t index, Wires& wires, const Link::Options& options);
  ~Worker();

  // Takes over new connections, which suffer `faults`.
  void adopt(const Route& route, std::vector<Caller> callers, std::span<const Fault> faults);

  void inject(const Fault& fault);
  void add_errors_to(Errors& sum);
  void forget_errors();

 private:
  struct Watch {
    uint32_t events = 0;
    Instant not_before;  // Bytes that waited while the socket was not read arrive only now.
  };

  // A connection is held during its handshake and a stall: it is not read, and its packets wait.
  struct Entry {
    Connection connection;
    std::optional<Instant> held_until;
    PacketsBySide held;
    std::array<Watch, 2> watches;
  };
  using Entries = std::map<ConnectionId, Entry>;

  void run();
  void serve(uint64_t token, Instant found_empty);
  void exchange();
  void deliver(Side from);
  void apply(const Fault& fault, Entries::iterator entry);
  void hold(Entries::iterator entry, Instant until);
  void release_held();
  void settle(Entries::iterator entry, Instant changed_at = now());
  void settle_all();

  const uint32_t index_;
  Wires& wires_;
  const Link::Options options_;

  Poller poller_;
  Entries entries_;
  uint32_t adopted_ = 0;
  PacketsBySide packets_;  // Empty but on the way into and out of exchange().
  Wires::Outlook outlook_;
  Instant next_release_ = kNever;
  Errors errors_;
  bool stopped_ = false;

  Mailbox mailbox_;
  std::jthread thread_;
};

}  // namespace pageferry::link
