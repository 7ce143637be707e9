#pragma once

#include <array>
#include <cstdint>

#include "base/units.h"

namespace pageferry {

// Counts durations in fixed memory. A quantile is never too low, and at most 1/16 too high.
class Histogram {
 public:
  void add(Duration time);

  uint64_t count() const { return count_; }
  Duration max() const { return max_; }
  // Zero when there are no samples.
  Duration quantile(double share) const;

 private:
  static constexpr unsigned kStepBits = 4;  // 16 buckets for each power of two.

  std::array<uint64_t, 64 << kStepBits> buckets_{};
  uint64_t count_ = 0;
  Duration max_{};
};

}  // namespace pageferry
