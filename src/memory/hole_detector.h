#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "memory/region_file.h"

namespace pageferry {

// Tells which pages of a VM have not been punched out of their file.
//
// A page that is punched and then read comes back as zeros, and in the VMM's page tables it looks
// like the unwritten page that it was. But a punch unmaps a page everywhere. So this is one more
// mapping, which nothing ever touches: a page that is still in it is still the same page.
class HoleDetector {
 public:
  // `own_pagemap` is this process's, and outlives the witness. No page is watched yet.
  static Result<HoleDetector> open(const Fd& own_pagemap, std::span<const RegionFile> regions);

  // Watches these pages from now on, as far as it can. That forgets earlier punches, also of their
  // neighbours, so watch all pages before copying any.
  void watch(Extent pages) const;

  // Reports the runs of pages that were watched, and have stayed in their file, in rising order.
  Result<> unpunched(Extent pages, const std::function<void(Extent)>& report) const;

 private:
  struct Unmap {
    uint64_t bytes;
    void operator()(void* start) const;
  };

  explicit HoleDetector(const Fd& own_pagemap) : pagemap_(&own_pagemap) {}

  const Fd* pagemap_;
  VmmLayout layout_;
  std::vector<std::unique_ptr<void, Unmap>> mappings_;
};

}  // namespace pageferry
