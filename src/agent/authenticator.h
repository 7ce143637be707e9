#pragma once

#include "agent/config/config.h"
#include "agent/host/launcher.h"
#include "agent/libvirt/domains.h"
#include "vmm/session.h"

namespace pageferry {

// Says whether a VMM may stand for the VM that it names. It goes only by what the kernel says of
// the process that connected, and so gives the same answer after the agent has restarted. Any
// thread may use it. docs/vmm.md has the rule.
class Authenticator {
 public:
  // Both outlive it.
  Authenticator(const Config& config, const Launcher& launcher)
      : config_(config), launcher_(launcher), domains_(config.libvirt.run_dir) {}

  // An error of kind kRefused says that it may not. Any other says that we cannot tell.
  Result<> check(const VmmSession& vmm) const;

 private:
  bool is_owner(uid_t user, const std::string& vm) const;
  Result<> check_process(const VmmSession& vmm) const;

  const Config& config_;
  const Launcher& launcher_;
  const Domains domains_;
};

}  // namespace pageferry
