#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"
#include "core/transfer/scan.h"

namespace pageferry {

// Decides when precopy has done what it can.
//
// A pass deals with what was written during the pass before it, so it is what stopping the VM
// instead would have cost. No model of dirty rates is needed: only whether passes keep shrinking.
//
// Memory that is wholly rewritten, such as a log's buffer, makes passes long and gains nothing by
// them. So one pass leaves it out, and if it has all been written again by then, it is set aside
// for postcopy. The shorter passes that follow leave less of the rest behind, and the rest is what
// most vCPUs will wait for.
//
// With a dirty log a short pass costs little, and a database's passes shrink slowly for a long
// time. So then passes that gain little go on too, within a budget.
class Switchover {
 public:
  struct Pass {
    Duration length{};
    uint64_t examined_bytes = 0;
    uint64_t sent_bytes = 0;
    uint64_t rewritten_bytes = 0;  // See BlockTable.
    Duration link_idle{};          // For this long no migration used the link.
  };

  // Negative `fixed_passes` leaves the choice to us.
  Switchover(int64_t fixed_passes, Duration max_blackout)
      : fixed_passes_(fixed_passes), max_blackout_(max_blackout) {}

  void handle_pass(const Pass& pass);
  void handle_tracking(Tracking tracking) { tracking_ = tracking; }
  void handle_order() { ordered_ = true; }

  bool is_due(uint32_t passes) const {
    return ordered_ || (fixed_passes_ >= 0 ? passes >= fixed_passes_ : converged_ || !shrinking_);
  }
  // Once passes gain little, the dirty rate is close to the link's. What is saved by not sending
  // the hottest blocks again and again then decides how short passes get.
  bool leaves_out_hot() const { return gains_little_; }
  bool has_set_aside() const { return aside_ == Aside::kForGood; }
  bool sets_rewritten_aside() const {
    return aside_ == Aside::kOnTrial || aside_ == Aside::kForGood;
  }

  // How long the paused VM may wait for the rest of its memory, apart from what is set aside. It
  // would otherwise run only to trap on it.
  Duration allowance() const { return last_ && fits_pause(last_->length) ? max_blackout_ : 0s; }

 private:
  enum class Aside : uint8_t { kNotYet, kOnTrial, kForGood, kRuledOut };

  // If all memory has to be compared after the pause, no pass tells how long that will take.
  bool fits_pause(Duration pass) const {
    return tracking_ != Tracking::kComparing && pass <= max_blackout_;
  }
  // It leaves room to spare. With a log, more passes are cheap, and make the pause shorter still.
  bool is_short(Duration pass) const {
    return fits_pause((tracking_ == Tracking::kLog ? 4 : 3) * pass);
  }
  bool still_gains(const Pass& pass, bool gains_much);
  bool is_worth_setting_aside(const Pass& pass) const;
  bool is_bound_by_comparing(const Pass& pass) const;

  const int64_t fixed_passes_;
  const Duration max_blackout_;
  std::optional<Pass> last_;
  bool last_was_first_ = false;
  bool shrinking_ = true;
  bool converged_ = false;
  Aside aside_ = Aside::kNotYet;
  bool ordered_ = false;

  Tracking tracking_ = Tracking::kPages;
  uint64_t budget_ = 0;  // The work that passes of little gain may still take.
  uint64_t least_work_ = UINT64_MAX;
  bool gains_little_ = false;
  int passes_since_least_ = 0;
  int growing_passes_ = 0;  // In a row.
};

}  // namespace pageferry
