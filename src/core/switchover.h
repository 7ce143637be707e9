#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace pageferry {

// Decides when precopy has done what it can.
//
// A pass deals with what was written during the pass before it, so it is what stopping the VM
// instead would have cost. No model of dirty rates is needed: only whether passes keep shrinking.
class Switchover {
 public:
  struct Pass {
    Duration length{};
    uint64_t examined_bytes = 0;
    uint64_t sent_bytes = 0;
  };

  // Negative `fixed_passes` leaves the choice to us.
  Switchover(int64_t fixed_passes, Duration max_blackout)
      : fixed_passes_(fixed_passes), max_blackout_(max_blackout) {}

  void handle_pass(const Pass& pass) {
    // Work, and not time, so that an outage in one pass does not make the next look like progress.
    auto work = static_cast<double>(pass.sent_bytes + pass.examined_bytes / kExaminedPerSent);
    shrinking_ = last_work_ < 0 || work < last_work_ * kLeastGain;
    last_work_ = work;
    converged_ = pass.length <= max_blackout_ / 2;
  }
  void handle_order() { ordered_ = true; }

  bool is_due(uint32_t passes) const {
    return ordered_ || (fixed_passes_ >= 0 ? passes >= fixed_passes_ : converged_ || !shrinking_);
  }

  // How long the paused VM may wait for the rest of its memory, so as to need no postcopy.
  Duration allowance() const { return converged_ ? max_blackout_ : Duration::zero(); }

 private:
  // Another pass is worth it only if the last took less than this share of the one before. So all
  // passes together take at most four times as much as the first.
  static constexpr double kLeastGain = 0.75;
  // Comparing this many bytes takes about as long as sending one.
  static constexpr uint64_t kExaminedPerSent = 8;

  const int64_t fixed_passes_;
  const Duration max_blackout_;
  double last_work_ = -1;
  bool shrinking_ = true;
  bool converged_ = false;
  bool ordered_ = false;
};

}  // namespace pageferry
