#include "base/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace pageferry {

void Histogram::add(Duration time, uint64_t count) {
  uint64_t ticks = std::max<int64_t>(time.count(), 1 << kStepBits);
  unsigned shift = std::bit_width(ticks) - kStepBits - 1;
  buckets_[(shift << kStepBits) + (ticks >> shift) - (1 << kStepBits)] += count;
  count_ += count;
  sum_ += static_cast<double>(time.count()) * static_cast<double>(count);
  max_ = std::max(max_, time);
}

Duration Histogram::quantile(double share) const {
  auto rank = static_cast<uint64_t>(std::ceil(share * static_cast<double>(count_)));
  uint64_t seen = 0;
  for (uint64_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    seen += buckets_[bucket];
    if (seen >= rank) return std::min(max_, top_of(bucket));
  }
  return max_;
}

std::vector<Histogram::Bucket> Histogram::buckets() const {
  std::vector<Bucket> filled;
  for (uint64_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    if (buckets_[bucket] > 0) filled.push_back({top_of(bucket), buckets_[bucket]});
  }
  return filled;
}

Duration Histogram::top_of(uint64_t bucket) const {
  uint64_t step = bucket % (1 << kStepBits) + (1 << kStepBits);
  return Duration(((step + 1) << (bucket >> kStepBits)) - 1);
}

}  // namespace pageferry
