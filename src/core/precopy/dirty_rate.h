#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/units.h"

namespace pageferry {

// How fast the guest changes its memory, as precopy sees it: a block counts once in each round of
// scans, however often it was written. It is known from the end of the second pass.
class DirtyRate {
 public:
  // A pass with several rounds of scans finds mostly what was written `in_this_pass`.
  void handle_pass(Duration length, uint64_t changed_bytes, bool in_this_pass = false) {
    std::optional<Duration> before = std::exchange(last_length_, length);
    if (!before) return;
    // On average, two sweeps reach a block the mean of their lengths apart.
    double apart = to_seconds(in_this_pass ? length : (*before + length) / 2);
    if (apart <= 0) return;
    double seen = static_cast<double>(changed_bytes) / apart;
    double weight = rate_ ? std::min(1.0, apart / to_seconds(kShortestSample)) : 1;
    rate_ = Rate{rate_.value_or(Rate()).bytes_per_second * (1 - weight) + seen * weight};
  }

  std::optional<Rate> get() const { return rate_; }

 private:
  // Shorter passes overlap, and one by itself may show a third of the rate, or three times it.
  static constexpr Duration kShortestSample = 20ms;

  std::optional<Duration> last_length_;
  std::optional<Rate> rate_;
};

}  // namespace pageferry
