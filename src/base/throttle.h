#pragma once

#include <cstdint>

#include "base/units.h"

namespace pageferry {

// How a VMM can slow its guest.
enum class Throttling : uint8_t {
  kNone,
  kWriters,   // It limits how fast memory is dirtied, and holds back only the heaviest writers.
  kAllVcpus,  // It takes time from every vCPU alike.
};

// What a VMM is asked to hold its guest to. One limit applies: the rate, unless that is 0.
struct Throttle {
  uint64_t dirty_bytes_per_s = 0;  // Of all vCPUs together.
  uint64_t cpu_percent = 100;      // Of its time, that each vCPU may run.

  bool operator==(const Throttle&) const = default;
};

// A VMM's library lifts a throttle that has not been renewed for this long.
inline constexpr Duration kThrottleLease = 1s;

}  // namespace pageferry
