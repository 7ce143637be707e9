#pragma once

#include "base/throttle.h"

namespace pageferry {

// An operator's cap on postcopy, and what has come of it. It is part of the ledger's record.
struct Cap {
  static constexpr Duration kNone = Duration::max();

  Duration max_postcopy = kNone;
  // For precopy to meet it, from the migration's start. Without one from the operator, it is set
  // when the cap first holds up the switchover.
  Duration deadline = kNone;
  uint8_t has_own_deadline = 0;
  uint8_t may_throttle = 1;

  // The latest throttle that the VMM has confirmed, if any, and for how long it has had one.
  Throttle throttle;
  Duration throttled{};

  bool is_set() const { return max_postcopy != kNone; }

  // Precopy goes on for as long as its manager lets it.
  static Cap without_postcopy(bool may_throttle) {
    return {.max_postcopy = 0s,
            .deadline = std::chrono::years(1),
            .has_own_deadline = 1,
            .may_throttle = static_cast<uint8_t>(may_throttle)};
  }
};

}  // namespace pageferry
