#include "memory/huge_page_budget.h"

#include "base/layout.h"

namespace pageferry {

HugePageBudget::HugePageBudget(const GuestMemory& memory, uint64_t hole_bytes) : memory_(memory) {
  uint64_t bytes = 0, taken = 0;
  for (size_t region = 0; region < memory.shapes().size(); ++region) {
    const bool is_small = memory.has_small_pages(region);
    is_counted_.emplace_back(
        is_small ? divide_up(memory.shapes()[region].bytes, kTransparentPageBytes) : 0);
    bytes += is_counted_.back().size() * kTransparentPageBytes;
    taken += is_small ? memory.allocated_bytes(region) : 0;
  }
  had_data_ = taken != 0;
  const uint64_t promised = bytes - std::min(bytes, hole_bytes);
  bytes_left_ =
      static_cast<int64_t>(promised + promised / kGrowthDivisor) - static_cast<int64_t>(taken);
}

bool HugePageBudget::take(Extent extent) {
  constexpr int64_t kPageBytes = kTransparentPageBytes;
  if (!memory_.has_small_pages(extent.region)) return true;
  bool fits = true;
  const uint64_t limit = divide_up(extent.offset + extent.bytes, kTransparentPageBytes);
  for (uint64_t page = extent.offset / kTransparentPageBytes; page < limit; ++page) {
    std::atomic<bool>& is_counted = is_counted_[extent.region][page];
    if (is_counted || is_counted.exchange(true) ||
        (had_data_ &&
         may_hold_data(memory_.files()[extent.region], page * kTransparentPageBytes, kBlockBytes)))
      continue;
    fits &= bytes_left_.fetch_sub(kPageBytes) >= kPageBytes;
  }
  return fits;
}

}  // namespace pageferry
