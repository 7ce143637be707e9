#include "memory/hole_detector.h"

#include <sys/mman.h>

#include "memory/pagemap.h"

namespace pageferry {

Result<HoleDetector> HoleDetector::open(const Fd& own_pagemap,
                                        std::span<const RegionFile> regions) {
  HoleDetector witness(own_pagemap);
  VmmLayout theirs = PF_TRY(validate_regions(regions));
  for (size_t region = 0; region < regions.size(); ++region) {
    const RegionFile& file = regions[region];
    void* start = ::mmap(nullptr, file.bytes, PROT_READ, MAP_SHARED | MAP_NORESERVE, file.fd.get(),
                         static_cast<off_t>(file.offset));
    if (start == MAP_FAILED) return fail_errno("mapping guest memory to watch it for holes");
    witness.mappings_.emplace_back(start, Unmap{file.bytes});
    if (::madvise(start, file.bytes, MADV_DONTDUMP) != 0) {
      return fail_errno("keeping guest memory out of core dumps");
    }
    // Mappings of huge pages share page tables if their flags are equal, so this one must differ.
    if (::madvise(start, file.bytes, MADV_RANDOM) != 0) {
      return fail_errno("setting apart the mapping that watches for holes");
    }
    witness.layout_.add(reinterpret_cast<uintptr_t>(start), theirs.shapes()[region]);
  }
  return witness;
}

void HoleDetector::watch(Extent pages) const {
  // A page that this leaves out passes for a hole, which only costs a comparison.
  ::madvise(reinterpret_cast<void*>(layout_.address_of(pages)), pages.bytes, MADV_POPULATE_READ);
}

Result<> HoleDetector::unpunched(Extent pages, const std::function<void(Extent)>& report) const {
  return scan_pagemap(*pagemap_, layout_, pages, {.category_mask = linux_abi::kPageIsPresent},
                      report);
}

void HoleDetector::Unmap::operator()(void* start) const { ::munmap(start, bytes); }

}  // namespace pageferry
