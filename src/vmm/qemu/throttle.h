#pragma once

#include <optional>

#include "base/throttle.h"
#include "vmm/qemu/exports.h"
#include "vmm/qemu/monitor.h"

namespace pageferry::qemu {

// Slows the guest by QEMU's own means, as pageferry_throttle has it. Only KVM's dirty ring tells
// which vCPU has written a block. Without it, all vCPUs are slowed, as by QEMU's auto-converge.
class Throttle {
 public:
  Throttle(const Exports& qemu, Monitor& monitor) : qemu_(qemu), monitor_(monitor) {}

  Throttling kind() const;

  // Fails if the limit for each vCPU would be too low for QEMU to keep to it smoothly.
  Result<> limit_dirty_rate(Rate total);
  Result<> limit_cpu(unsigned percent);
  Result<> lift();

 private:
  Result<> set_limit(uint64_t mib_per_s, std::optional<int> vcpu = {});

  Linker link_;
  void (*set_sleep_)(int percent) = link_("cpu_throttle_set");
  void (*stop_sleeping_)() = link_("cpu_throttle_stop");
  bool (*uses_dirty_ring_)() = link_("kvm_dirty_ring_enabled");
  uint32_t (*ring_entries_)() = link_("kvm_dirty_ring_size");
  const bool* uses_kvm_ = link_("kvm_allowed");

  const Exports& qemu_;
  Monitor& monitor_;
  // The limits that QEMU's user had set. It is empty unless ours are in force.
  std::optional<Json> own_limits_;
  uint64_t limit_ = 0;  // For each vCPU, in MiB a second.
  bool slows_all_ = false;
};

}  // namespace pageferry::qemu
