#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/units.h"

namespace pageferry::link {

// How long after they were due slices were delivered: the emulator's own error.
class Lateness {
 public:
  void record(Duration late) {
    ++counts_[std::min<size_t>(late / 1us, counts_.size() - 1)];
    ++total_;
    max_ = std::max(max_, late);
  }

  // Rounded up to a microsecond.
  Duration p99() const {
    uint64_t seen = 0;
    for (size_t i = 0; i + 1 < counts_.size(); ++i) {
      seen += counts_[i];
      if (seen * 100 >= total_ * 99) return std::min<Duration>((i + 1) * 1us, max_);
    }
    return max_;
  }

  Duration max() const { return max_; }

 private:
  std::vector<uint64_t> counts_ = std::vector<uint64_t>(10'000);
  uint64_t total_ = 0;
  Duration max_{};
};

}  // namespace pageferry::link
