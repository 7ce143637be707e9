#pragma once

#include <set>

#include "vmm/qemu/hooks/exports.h"

namespace pageferry::qemu {

// The guest-physical addresses at which the guest has asked KVM for its clocks. KVM touches them as
// QEMU loads the vCPUs' registers. This takes QEMU's big lock, and asks all vCPUs at once. It
// leaves out any that is slow to answer, and finds nothing without KVM.
std::set<uint64_t> kvm_clock_addresses(const Exports& qemu);

// Call it before a save. QEMU gives KVM a clock that it has loaded only when it runs the VM, but
// saves the one that KVM has. So if the VM has not run since, this gives it to KVM. It takes QEMU's
// big lock.
Result<> keep_loaded_clock(const Exports& qemu);

// Call it after stopping a running VM for a save. QEMU then saves the clock as it is at the save,
// as in its own migration, and not as it was before the disks were flushed. It takes QEMU's big
// lock, and does nothing to a clock whose layout is unknown.
void let_clock_run_until_saved(const Exports& qemu);

}  // namespace pageferry::qemu
