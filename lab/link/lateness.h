#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/units.h"
#include "link/packet.h"

namespace pageferry::link {

// A histogram of how late something was, in steps of a microsecond.
class Lateness {
 public:
  void record(Duration late) {
    ++counts_[std::min<size_t>(late / 1us, counts_.size() - 1)];
    ++total_;
    max_ = std::max(max_, late);
  }

  void add(const Lateness& other) {
    for (size_t i = 0; i < counts_.size(); ++i) counts_[i] += other.counts_[i];
    total_ += other.total_;
    max_ = std::max(max_, other.max_);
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

// The emulator's own error.
struct Errors {
  Lateness total;    // All that it delayed a packet, from reading it to the end of writing it.
  Lateness reading;  // The part of that from before the packet joined the queue.

  // For a packet that has crossed.
  void record(const Packet& packet, Instant written) {
    total.record(packet.late + (written - packet.at));
    reading.record(packet.late);
  }

  void add(const Errors& other) {
    total.add(other.total);
    reading.add(other.reading);
  }
};

}  // namespace pageferry::link
