#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/units.h"

namespace pageferry::guest {

// Counts latencies in buckets, 32 to each doubling. One thread adds and any may read. It holds no
// pointers and is empty when all zeros, so it can live in a shared file.
class Latencies {
 public:
  void add(Duration latency);
  void clear();
  uint64_t count() const { return count_.load(std::memory_order_relaxed); }

  // The latency that `share` of all samples in `parts` do not exceed, to within 2%.
  static Duration percentile(std::span<const Latencies* const> parts, double share);

 private:
  static constexpr int kFineBits = 5;
  static constexpr int kRangeBits = 40;  // In nanoseconds, that is 18 minutes.
  static constexpr size_t kBuckets = (kRangeBits - kFineBits + 1) << kFineBits;

  static size_t bucket_of(Duration latency);
  static Duration middle_of(size_t bucket);

  std::atomic<uint64_t> count_;
  std::array<std::atomic<uint32_t>, kBuckets> buckets_;
};

// Adds to a counter that only this thread writes, without the cost of a locked instruction.
template <typename T>
void bump(std::atomic<T>& counter) {
  counter.store(counter.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

}  // namespace pageferry::guest
