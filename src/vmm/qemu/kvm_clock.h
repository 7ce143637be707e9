#pragma once

#include <set>

#include "vmm/qemu/exports.h"

namespace pageferry::qemu {

// The guest-physical addresses at which the guest has asked KVM for its clocks. KVM touches them as
// QEMU loads the vCPUs' registers. This takes QEMU's big lock, and asks all vCPUs at once. It
// leaves out any that is slow to answer, and finds nothing without KVM.
std::set<uint64_t> kvm_clock_addresses(const Exports& qemu);

}  // namespace pageferry::qemu
