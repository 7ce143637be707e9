#include "memory/layout.h"

#include "base/check.h"

namespace pageferry {

void VmmLayout::add(uint64_t address, RegionShape shape) {
  addresses_.push_back(address);
  shapes_.push_back(shape);
}

bool VmmLayout::has_pages(Extent pages) const {
  if (pages.region >= shapes_.size()) return false;
  auto [bytes, page_bytes] = shapes_[pages.region];
  return pages.offset < bytes && pages.bytes > 0 && pages.bytes <= bytes - pages.offset &&
         pages.offset % page_bytes == 0 && pages.bytes % page_bytes == 0;
}

uint64_t VmmLayout::address_of(Extent pages) const {
  PF_CHECK(pages.region < shapes_.size());
  auto [bytes, page_bytes] = shapes_[pages.region];
  PF_CHECK(pages.offset <= bytes && pages.bytes <= bytes - pages.offset);
  PF_CHECK(pages.offset % page_bytes == 0 && pages.bytes % page_bytes == 0);
  return addresses_[pages.region] + pages.offset;
}

std::optional<Fault> VmmLayout::locate(uint64_t address) const {
  for (size_t region = 0; region < shapes_.size(); ++region) {
    uint64_t offset = address - addresses_[region];  // An address below wraps to a huge offset.
    if (offset < shapes_[region].bytes) return Fault{region, offset};
  }
  return std::nullopt;
}

}  // namespace pageferry
