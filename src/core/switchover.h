#pragma once

#include <cstdint>

#include "base/units.h"

namespace pageferry {

// Decides when precopy has done what it can.
//
// A pass sends what was written during the pass before it, so its length is what stopping the VM
// instead would have cost. No model of dirty rates is needed: only whether passes keep shrinking.
class Switchover {
 public:
  // Negative `fixed_passes` leaves the choice to us.
  Switchover(int64_t fixed_passes, Duration max_blackout)
      : fixed_passes_(fixed_passes), max_blackout_(max_blackout) {}

  void handle_pass(Duration length) {
    before_last_ = last_;
    last_ = length;
  }
  void handle_order() { ordered_ = true; }

  bool is_due(uint32_t passes) const {
    if (ordered_) return true;
    if (fixed_passes_ >= 0) return passes >= fixed_passes_;
    bool shrinking = before_last_ == Duration::max() || last_ < before_last_ * kLeastGain;
    return has_converged() || !shrinking;
  }

  // How long the paused VM may wait for the rest of its memory, so as to need no postcopy.
  Duration allowance() const { return has_converged() ? max_blackout_ : Duration::zero(); }

 private:
  // Another pass is worth it only if the last took less than this share of the one before. So all
  // passes together take at most four times as long as the first.
  static constexpr double kLeastGain = 0.75;

  bool has_converged() const { return last_ <= max_blackout_ / 2; }

  const int64_t fixed_passes_;
  const Duration max_blackout_;
  Duration last_ = Duration::max();
  Duration before_last_ = Duration::max();
  bool ordered_ = false;
};

}  // namespace pageferry
