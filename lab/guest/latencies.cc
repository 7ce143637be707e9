#include "guest/latencies.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace pageferry::guest {

size_t Latencies::bucket_of(Duration latency) {
  uint64_t ns = std::clamp<int64_t>(latency.count(), 0, (int64_t{1} << kRangeBits) - 1);
  size_t shift = std::max<int>(std::bit_width(ns) - kFineBits - 1, 0);
  return (shift << kFineBits) + (ns >> shift);
}

Duration Latencies::middle_of(size_t bucket) {
  size_t shift = std::max<size_t>(bucket >> kFineBits, 1) - 1;
  return Duration(((bucket - (shift << kFineBits)) << shift) + (uint64_t{1} << shift) / 2);
}

void Latencies::add(Duration latency) {
  bump(buckets_[bucket_of(latency)]);
  bump(count_);
}

void Latencies::clear() {
  for (auto& bucket : buckets_) bucket.store(0, std::memory_order_relaxed);
  count_ = 0;
}

Duration Latencies::percentile(std::span<const Latencies* const> parts, double share) {
  std::array<uint64_t, kBuckets> at_most{};
  for (const Latencies* part : parts) {
    for (size_t i = 0; i < kBuckets; ++i) at_most[i] += part->buckets_[i];
  }
  std::partial_sum(at_most.begin(), at_most.end(), at_most.begin());
  double wanted = share * static_cast<double>(at_most.back());
  auto enough = [&](uint64_t count) { return static_cast<double>(count) >= wanted; };
  return middle_of(std::ranges::find_if(at_most, enough) - at_most.begin());
}

}  // namespace pageferry::guest
