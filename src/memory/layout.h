#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/fault.h"
#include "base/vm_spec.h"

namespace pageferry {

// Where the regions lie in the VMM's address space, which is how the kernel speaks of them.
class VmmLayout {
 public:
  void add(uint64_t address, RegionShape shape);

  std::span<const RegionShape> shapes() const { return shapes_; }
  Extent whole(size_t region) const { return {region, 0, shapes_[region].bytes}; }

  // Whether `pages` is a run of one or more whole pages inside its region.
  bool has_pages(Extent pages) const;
  // Where `pages` starts. It must be a run of whole pages inside its region.
  uint64_t address_of(Extent pages) const;

  // The byte at `address`, unless it lies outside all regions.
  std::optional<Fault> locate(uint64_t address) const;

 private:
  std::vector<uint64_t> addresses_;
  std::vector<RegionShape> shapes_;
};

}  // namespace pageferry
