#pragma once

#include <functional>

#include "base/mutex.h"
#include "os/fd.h"
#include "vmm/facts/facts.h"

namespace pageferry::qemu {

// The socket that libpageferry calls when it is not given one.
std::string usual_vmm_socket();

// Tells this host's agent the VM's facts whenever they change, and each agent after it. It lasts
// until QEMU exits. Any thread may use it, and none waits for an agent.
class Teller {
 public:
  // Call it before main(), so that it misses no start of the VM.
  explicit Teller(std::string vm);

  // An agent listens only to a QEMU that it knows: a domain's, or one that has attached.
  void begin();
  // The agent can read the new facts by the time that this returns.
  void tell(const std::function<void(vmm::Facts&)>& change);

 private:
  void stay_connected();
  int connect();
  void send() PF_REQUIRES(mutex_);

  const std::string path_ = vmm::facts_socket_beside(usual_vmm_socket());
  bool knows_run_state_ = false;
  CheckedMutex mutex_;
  vmm::Facts facts_ PF_GUARDED_BY(mutex_);
  Fd socket_ PF_GUARDED_BY(mutex_);
};

}  // namespace pageferry::qemu
