#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "base/vm_spec.h"
#include "guest/mapping.h"

namespace pageferry::guest {

enum class Backing { kHugetlb, kShmem };
inline constexpr std::array kBackingNames = {"hugetlb", "shmem"};

// The memory that moves: one file for each region. Offsets run through the regions in order.
class Memory {
 public:
  struct Options {
    Backing backing = Backing::kHugetlb;
    bool incoming = false;          // Reserve nothing: the agent allocates.
    bool untracked_writes = false;  // Write through a second mapping.
    std::string directory;          // Where to make the files. Empty: they are memfds.
  };

  struct Region {
    uint64_t offset = 0;
    uint64_t bytes = 0;
    uint64_t page_bytes = 0;  // Of the file, so 4 KiB on shmem.
    uint64_t first_page = 0;
    Fd file;
    Mapping mapping;
    Mapping second_mapping;
  };

  static Result<Memory> create(std::span<const RegionShape> shapes, Options options);

  std::span<const Region> regions() const { return regions_; }
  uint64_t bytes() const { return regions_.back().offset + regions_.back().bytes; }
  uint64_t pages() const { return page_at(bytes() - 1) + 1; }
  Backing backing() const;

  uint64_t page_at(uint64_t offset) const {
    const Region& region = region_at(offset);
    return region.first_page + (offset - region.offset) / region.page_bytes;
  }

  // Both are valid as far as the end of the page.
  const std::byte* for_reading(uint64_t offset) const {
    const Region& region = region_at(offset);
    return region.mapping.get() + (offset - region.offset);
  }
  std::byte* for_writing(uint64_t offset) const {
    const Region& region = region_at(offset);
    const Mapping& mapping = region.second_mapping ? region.second_mapping : region.mapping;
    return mapping.get() + (offset - region.offset);
  }

  const Region& region_at(uint64_t offset) const {
    const Region* region = regions_.data();
    while (offset >= region->offset + region->bytes) ++region;
    return *region;
  }

 private:
  std::vector<Region> regions_;
};

}  // namespace pageferry::guest
