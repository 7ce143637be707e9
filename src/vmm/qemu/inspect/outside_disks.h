#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace pageferry::qemu {

// The devices by which the guest writes storage that QEMU's block layer does not see, such as a
// vhost-user disk. Each is given as "TYPE:ID", like the name of a disk by some protocol. It needs a
// BigLock.
Result<std::vector<std::string>> outside_disks();

}  // namespace pageferry::qemu
