#pragma once

#include <span>

#include "memory/layout.h"
#include "os/fd.h"

namespace pageferry {

// A VMM's claim that it has mapped `bytes` of a file, from `offset` on, at `vmm_address`.
struct RegionFile {
  Fd fd;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  uint64_t vmm_address = 0;
};

// Accepts only regions that are on tmpfs or hugetlbfs, lie inside their files, are aligned to their
// files' pages, are within our limits, and overlap neither in a file nor in the VMM.
Result<VmmLayout> validate_regions(std::span<const RegionFile> regions);

// Frees the region's memory, which then reads as zeros.
Result<> punch_out(const RegionFile& region);

}  // namespace pageferry
