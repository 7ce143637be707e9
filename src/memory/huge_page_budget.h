#pragma once

#include <atomic>
#include <vector>

#include "memory/guest_memory.h"

namespace pageferry {

// Counts the transparent huge pages that an arriving VM takes. The VM was promised those in which
// it had data as its move began. But its guest may since have touched one block in each of the
// others, and every such block would take a whole page here. Any thread may use this.
class HugePageBudget {
 public:
  // `memory` outlives this, and was promised all its small pages but `hole_bytes`.
  HugePageBudget(const GuestMemory& memory, uint64_t hole_bytes);

  // Call it before the extent is allocated. Returns false if that would go beyond the promise, and
  // from then on for every extent that needs a new page.
  bool take(Extent extent);

 private:
  const GuestMemory& memory_;
  std::vector<std::vector<std::atomic<bool>>> is_counted_;  // By region and huge page.
  std::atomic<int64_t> bytes_left_ = 0;
  bool had_data_ = false;  // From an earlier agent.
};

}  // namespace pageferry
