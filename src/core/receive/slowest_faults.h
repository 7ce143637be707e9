#pragma once

#include <algorithm>
#include <optional>

#include "base/fixed_vector.h"
#include "base/ids.h"
#include "base/units.h"

namespace pageferry {

struct SlowFault {
  uint64_t number = 0;  // Among all that this agent has served for the migration, from 1.
  PageIndex page;
  std::optional<ChunkIndex> lent_from;  // If a loan of some of this chunk's blocks served it.
  Instant trapped;
  Duration length{};
};

// The slowest faults so far, the slowest first.
class SlowestFaults {
 public:
  static constexpr size_t kKept = 10;

  void add(const SlowFault& fault) {
    if (!kept_.full()) {
      kept_.push_back(fault);
    } else if (fault.length > kept_[kKept - 1].length) {
      kept_[kKept - 1] = fault;
    } else {
      return;
    }
    SlowFault* last = kept_.end() - 1;
    std::rotate(std::ranges::upper_bound(kept_.begin(), last, fault.length, std::greater(),
                                         &SlowFault::length),
                last, kept_.end());
  }

  const SlowFault* begin() const { return kept_.begin(); }
  const SlowFault* end() const { return kept_.end(); }

 private:
  FixedVector<SlowFault, kKept> kept_;
};

}  // namespace pageferry
