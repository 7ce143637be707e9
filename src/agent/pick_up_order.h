#pragma once

#include <algorithm>
#include <atomic>

#include "base/units.h"

namespace pageferry {

// The order in which an agent that has just started picks migrations up. Each takes about 10 ms of
// a core, and dozens may be in line. So a long line lets those whose guests are paused or in
// postcopy attach and connect first. Any thread may use it.
class PickUpOrder {
 public:
  // Every VMM calls again within 50 ms, and a migration's lanes are up in less.
  static constexpr Duration kHeadStart = 60ms;

  PickUpOrder(Instant started, Duration reattach_time)
      : ends_(started + std::min<Duration>(reattach_time / 4, 4 * kHeadStart)), latest_(started) {}

  // A migration is being picked up whose guest waits for it.
  void handle_waiting_guest(Instant now) { latest_ = now; }
  // Call it once for each other migration. The first two hold nobody up.
  bool lets_pass() { return others_++ < 2; }
  // When the rest may be picked up. Ask again then.
  Instant line_opens() const { return std::min(latest_.load() + kHeadStart, ends_); }

 private:
  const Instant ends_;
  std::atomic<Instant> latest_;
  std::atomic<uint64_t> others_ = 0;
};

}  // namespace pageferry
