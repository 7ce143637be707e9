#pragma once

#include <cstdint>
#include <span>

#include "base/result.h"

namespace pageferry {

// From which NUMA nodes a region's pages are to be taken, as for mbind(2).
struct NumaPolicy {
  uint64_t mode = 0;   // MPOL_DEFAULT stands for any of `nodes`.
  uint64_t nodes = 0;  // A bit for each. With none, nothing is asked for.

  bool operator==(const NumaPolicy&) const = default;
};

// What another process has to follow, so that the pages it allocates in a region's file lie where
// they would if this thread touched them at `address`. The policy of huge pages belongs to the
// mapping, and so does not reach another process by itself. That of tmpfs belongs to the file.
Result<NumaPolicy> numa_policy_at(const void* address, uint64_t page_bytes);

// Makes the mapping follow the policy from now on.
Result<> bind_to(std::span<std::byte> mapping, NumaPolicy policy);

}  // namespace pageferry
