#pragma once

#include "agent/roster.h"
#include "vmm/boot_guard.h"

namespace pageferry {

// Admits the VMMs that have neither a migration nor a manager, and boot their VMs or run them.
// Any thread may use it.
class Boots {
 public:
  Boots(Host& host, Roster& roster) : host_(host), roster_(roster) {}

  // `vm` has been authenticated. It may wait for another host, for a few seconds.
  Result<> admit(const Vm& vm);

 private:
  Result<> check_notices(const vmm::Boot& boot, std::span<const Record> under_way) const;
  void take_down_void_notices(const vmm::Boot& boot);

  Host& host_;
  Roster& roster_;
};

}  // namespace pageferry
