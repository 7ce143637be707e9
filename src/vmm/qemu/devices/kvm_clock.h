#pragma once

#include <optional>
#include <set>

#include "base/units.h"
#include "vmm/qemu/hooks/exports.h"

namespace pageferry::qemu {

// The guest-physical addresses at which the guest has asked KVM for its clocks. KVM touches them as
// QEMU loads the vCPUs' registers. This takes QEMU's big lock, and asks all vCPUs at once. It
// leaves out any that is slow to answer, and finds nothing without KVM.
std::set<uint64_t> kvm_clock_addresses(const Exports& qemu);

// The guest's kvmclock, if it has one. Each method takes QEMU's big lock. QEMU calls into this, so
// it lasts until QEMU exits.
class KvmClock {
 public:
  explicit KvmClock(const Exports& qemu) : qemu_(qemu) {}

  // Call it before the others. It takes milliseconds, which the pause is spared.
  void find();

  // Call it before a save. QEMU gives KVM a clock that it has loaded only when it runs the VM, but
  // saves the one that KVM has. So if the VM has not run since, this gives it to KVM.
  Result<> keep_loaded();

  // Call it after stopping a running VM for a save. QEMU then saves the clock as it is at the save,
  // as in its own migration, and not as it was before the disks were flushed. It does nothing to a
  // clock whose layout is unknown.
  void let_run_until_saved();

  // Call it after loading a VM that was running. QEMU would start its clock where the save has
  // left it. This has the clock count the time from `began` until that start too, up to a second.
  void let_run_since(Instant began);

 private:
  struct State;

  void handle_start();

  // It is null if the VM runs, or has no kvmclock. This needs the big lock.
  Result<State*> stopped_state() const;

  const Exports& qemu_;
  Result<State*> state_;               // The clock cannot be unplugged.
  std::optional<Instant> runs_since_;  // The big lock covers this.
};

}  // namespace pageferry::qemu
