#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/units.h"

namespace pageferry {

// Counts durations in fixed memory. A quantile is never too low, and at most 1/16 too high.
class Histogram {
 public:
  struct Bucket {
    Duration up_to;
    uint64_t count;
  };

  void add(Duration time, uint64_t count = 1);

  uint64_t count() const { return count_; }
  Duration max() const { return max_; }
  double sum_seconds() const { return sum_ / 1e9; }
  // Zero when there are no samples.
  Duration quantile(double share) const;
  // Those that are not empty, in order.
  std::vector<Bucket> buckets() const;

 private:
  static constexpr unsigned kStepBits = 4;  // 16 buckets for each power of two.

  Duration top_of(uint64_t bucket) const;

  std::array<uint64_t, 64 << kStepBits> buckets_{};
  uint64_t count_ = 0;
  double sum_ = 0;
  Duration max_{};
};

}  // namespace pageferry
