#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace pageferry::vmm {

// For a VMM that writes the VM's disks before it can attach, as QEMU may. It fails if this process
// would be refused that boot now. Success promises nothing, so the VMM still has to attach.
Result<> ask_whether_it_may_boot(const std::filesystem::path& socket, const std::string& vm);

}  // namespace pageferry::vmm
