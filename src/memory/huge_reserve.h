#pragma once

#include <filesystem>

#include "memory/guest_memory.h"

namespace pageferry {

// Has the kernel set aside the huge pages that `memory` lacks, which takes no zeroing. They stay
// so until the files are emptied or go. Returns false if that fails, or if the regions' NUMA nodes
// have too few free: a reservation is for no node. Only allocating then tells whether there are
// enough, since a host may make more on demand.
bool reserve_huge_pages(const GuestMemory& memory,
                        const std::filesystem::path& nodes = "/sys/devices/system/node");

}  // namespace pageferry
