#pragma once

#include "base/traits.h"
#include "vmm/qemu/hooks/exports.h"
#include "vmm/qemu/hooks/monitor.h"

// Finds the traits of the machine that QEMU, which is this process, has built.
namespace pageferry::qemu {

// The vCPUs' features and settings, and the machine type, which never change. It takes QEMU's big
// lock.
Result<Traits> describe_machine(const Exports& qemu, Monitor& monitor);

// Adds the size of each ROM, and of the other memory that devices have, as far as QEMU would refuse
// to load one of another size. It takes no lock.
Result<Traits> with_roms(const Exports& qemu, Traits traits);

}  // namespace pageferry::qemu
