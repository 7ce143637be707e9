#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <thread>

#include "base/mutex.h"
#include "os/unix_listener.h"
#include "os/wait.h"
#include "vmm/facts/facts.h"

namespace pageferry {

// Hears what this host's QEMUs tell of their VMs. Facts count for as long as their connection
// lasts. Any thread may use it, and none waits for a QEMU.
class FactsListener {
 public:
  struct Vmm {
    pid_t process = 0;
    std::string vm;
    bool is_domain = false;  // Only libvirt begins attempts, so no other VMM may tell of any.
  };
  // Who may speak, and of which VM. Any other process is hung up on unread, and may call again.
  using FindVmms = std::function<std::vector<Vmm>()>;
  using Heard = std::function<void(const vmm::Facts&)>;

  static Result<std::unique_ptr<FactsListener>> start(const std::filesystem::path& socket,
                                                      std::vector<uid_t> users, FindVmms find_vmms,
                                                      Heard heard);
  ~FactsListener() { stop_.ring(); }

  // By process. It reads first, so whatever was told before this call is there, and has been
  // passed to `heard`.
  std::map<pid_t, vmm::Facts> catch_up();

 private:
  struct Caller {
    Fd socket;
    pid_t process = 0;
    bool is_domain = false;
    std::optional<vmm::Facts> facts;
  };

  FactsListener(UnixListener listener, Fd epoll, FindVmms find_vmms, Heard heard);

  void serve();
  void read_all() PF_REQUIRES(mutex_);
  void accept() PF_REQUIRES(mutex_);
  bool read(Caller& caller) PF_REQUIRES(mutex_);
  const std::vector<Vmm>& vmms() PF_REQUIRES(mutex_);
  void hang_up(int socket) PF_REQUIRES(mutex_);

  const UnixListener listener_;
  const Fd epoll_;
  const FindVmms find_vmms_;
  const Heard heard_;
  const EventFd stop_;
  CheckedMutex mutex_;
  std::map<int, Caller> callers_ PF_GUARDED_BY(mutex_);         // By socket.
  std::optional<std::vector<Vmm>> vmms_ PF_GUARDED_BY(mutex_);  // As found in this read_all().
  std::jthread thread_;
};

}  // namespace pageferry
