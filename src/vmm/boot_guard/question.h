#pragma once

#include "vmm/boot_guard/own_host.h"

namespace pageferry::vmm {

// For a VMM that writes the VM's disks before it can attach, as QEMU may. It fails if this process
// would be refused that boot now. Success promises nothing, so the VMM still has to attach.
Result<> ask_whether_it_may_boot(const Boot& boot);

// The same for a boot that only this host's record of a departure could refuse: one with a manager,
// or one that the record wrongly leaves to the fence. No agent is asked if it is known
// that there is no such record.
Result<> ask_if_it_has_left(const Boot& boot);

}  // namespace pageferry::vmm
