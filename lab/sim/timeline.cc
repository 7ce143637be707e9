#include "sim/timeline.h"

#include <algorithm>
#include <cstdio>
#include <cstdlib>

namespace pageferry::sim {

void Timeline::at(Instant time, Event event) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  size_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = std::move(event);
  queue_.push({std::max(time, now_), posted_++, slot});
}

void Timeline::advance() {
  Entry next = queue_.top();
  queue_.pop();
  now_ = next.time;
  Event event = std::move(slots_[next.slot]);
  free_slots_.push_back(next.slot);
  event();
}

void Timeline::print(std::string_view text) const {
  fmt::print("{:12.4f} ms  {}\n", to_seconds(now_.time_since_epoch()) * 1e3, text);
}

void Timeline::broken(std::string_view promise, std::string_view how) const {
  fmt::print("seed {} breaks \"{}\" at {:.4f} ms: {}\n", seed_, promise,
             to_seconds(now_.time_since_epoch()) * 1e3, how);
  std::fflush(stdout);
  std::_Exit(std::ranges::count(sought_, promise) > 0 ? kSoughtPromise : kBrokenPromise);
}

}  // namespace pageferry::sim
