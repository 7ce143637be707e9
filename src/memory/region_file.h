#pragma once

#include <functional>
#include <span>

#include "memory/layout.h"
#include "memory/numa.h"
#include "os/fd.h"

namespace pageferry {

// A VMM's claim that it has mapped `bytes` of a file, from `offset` on, at `vmm_address`.
struct RegionFile {
  Fd fd;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  uint64_t vmm_address = 0;
  NumaPolicy numa;
};

// Accepts only regions that are on tmpfs or hugetlbfs, lie inside their files, are aligned to their
// files' pages, are within our limits, and overlap neither in a file nor in the VMM.
Result<VmmLayout> validate_regions(std::span<const RegionFile> regions);

// Frees the region's memory, or a part of it, which then reads as zeros.
Result<> punch_out(const RegionFile& region);
Result<> punch_out(const RegionFile& region, uint64_t offset, uint64_t bytes);

// The first offset in the region, from `from` on, that may hold data, or else the region's size.
// What lies before it is a hole. Only tmpfs tells of holes, and a file that has shrunk has none.
uint64_t next_data(const RegionFile& region, uint64_t from);

// Calls `visit(offset, bytes)` on all that is not a hole, in rising order and at most `step` bytes
// at a time, until it returns false.
void for_each_data(const RegionFile& region, uint64_t step,
                   const std::function<bool(uint64_t, uint64_t)>& visit);

}  // namespace pageferry
