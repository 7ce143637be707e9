#pragma once

#include <functional>
#include <optional>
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

// Frees the region's memory, which then reads as zeros. It is for the VMM: see Puncher.
Result<> punch_out(const RegionFile& region);

// Only tmpfs tells of holes, and a file that has shrunk has none. lseek() waits for the file's
// lock, which the VMM can hold for ever, so these count the file's pages instead. They seek only
// where the kernel has no cachestat().

// The first offset from `from` on, in steps of `grain`, at which a step may hold data, or else
// `limit`. What lies before it is a hole.
uint64_t next_data(const RegionFile& region, uint64_t from, uint64_t limit, uint64_t grain);
bool may_hold_data(const RegionFile& region, uint64_t offset, uint64_t bytes);
// How many of these bytes are in memory or in swap. Nothing if the kernel cannot be asked. All of
// hugetlbfs counts.
std::optional<uint64_t> count_data(const RegionFile& region, uint64_t offset, uint64_t bytes);

// Calls `visit(offset, bytes)` on all that is not a hole, in rising order and at most `step` bytes
// at a time, until it returns false.
using VisitData = std::function<bool(uint64_t, uint64_t)>;
void for_each_data(const RegionFile& region, uint64_t step, const VisitData& visit);
// The same within one range, as a whole. Where the kernel cannot be asked, all of it is visited.
bool visit_data(const RegionFile& region, uint64_t offset, uint64_t bytes, const VisitData& visit);
// As for_each_data(), by lseek(), for the VMM, whose sandbox may end it for a call that it does not
// know.
void seek_each_data(const RegionFile& region, uint64_t step, const VisitData& visit);

}  // namespace pageferry
