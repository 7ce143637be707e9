#pragma once

#include "agent/libvirt/domains.h"
#include "agent/roster.h"
#include "vmm/boot_guard/own_host.h"

namespace pageferry {

// Admits the VMMs that have no migration, and boot their VMs or run them.
// Any thread may use it.
class Boots {
 public:
  Boots(Host& host, Roster& roster) : host_(host), roster_(roster) {}

  // `vm` has been authenticated. It may wait for another host, for a few seconds.
  Result<> admit(const Vm& vm);
  // A manager has started its VM already, so no record refuses that.
  Result<> admit_managed(const Vm& vm);

  // Answers as admit() would, for an authenticated process that has yet to become the VMM.
  Result<> check(const vmm::MayBoot& question, pid_t caller);
  // Whether only another host's answer can admit that boot.
  bool needs_denial(const vmm::MayBoot& question) const;

  // As that of Control.
  Result<> forget_departure(const std::string& vm);

 private:
  DomainId identify(const vmm::MayBoot& question);
  bool is_open(const std::string& vm, const std::string& move);
  // Returns the record of the VM's departure, if it has one that need not keep this boot away.
  Result<std::optional<vmm::Departure>> look(const vmm::Boot& boot, pid_t caller);
  Result<> check_is_not_expected(const std::string& vm, pid_t caller);
  Result<> check_managed(const vmm::MayBoot& question);
  Result<> check_notices(const vmm::Boot& boot, std::span<const Record> under_way) const;
  void take_down_void_notices(const vmm::Boot& boot);

  Host& host_;
  Roster& roster_;
  Domains domains_{host_.config.libvirt.run_dir};
};

}  // namespace pageferry
