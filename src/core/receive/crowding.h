#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/limits.h"

namespace pageferry {

// How many pages were waited for at once, and how much each lacked. These are the N and the b of
// fault_floor(), so they say what the link would have allowed. No decision rests on them.
class Crowding {
 public:
  struct Figures {
    uint32_t pages = 0;  // 99 faults in 100 found no more waiting, their own included.
    uint64_t bytes = 0;  // That came for each. A page counts once for each that waited with it.
  };

  // Each call is told how many pages are waited for, which includes the page that it is about.
  void handle_trap(size_t waiting) {
    ++traps_;
    ++traps_by_waiting_[waiting];
    most_waiting_ = std::max(most_waiting_, waiting);
  }
  void handle_bytes(uint64_t bytes, size_t waiting) { weighted_bytes_ += bytes * waiting; }
  void handle_served(size_t waiting) { weighted_pages_ += waiting; }

  Figures figures() const {
    if (weighted_pages_ == 0) return {};
    size_t pages = most_waiting_;
    for (uint64_t left_out = 0; (left_out += traps_by_waiting_[pages]) <= traps_ / 100;) --pages;
    return {static_cast<uint32_t>(pages), weighted_bytes_ / weighted_pages_};
  }

 private:
  uint64_t traps_ = 0;
  std::array<uint64_t, kMaxRequests + 1> traps_by_waiting_{};
  size_t most_waiting_ = 0;
  uint64_t weighted_bytes_ = 0;
  uint64_t weighted_pages_ = 0;
};

}  // namespace pageferry
