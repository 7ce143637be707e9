#include "core/transfer/switchover.h"

#include <algorithm>
#include <utility>

namespace pageferry {
namespace {

// Another pass is worth it only if the last took less than this share of the one before. So all
// passes together take at most about four times as much as the first.
constexpr double kLeastGain = 0.75;
// Comparing this many bytes takes about as long as sending one.
constexpr uint64_t kExaminedPerSent = 8;
// A smaller share of a pass is not worth leaving out. It is tried early, while passes are still
// long enough for a writer to come round.
constexpr double kLeastToSetAside = 1.0 / 16;
// Passes that gain less may together take this part of the first one's work,
constexpr uint64_t kBudgetDivisor = 4;
// until so many in a row have not been the smallest yet. Short passes vary by more than they gain,
// so precopy then ends on one that is nearly as small, and is ever less choosy about that.
// It also ends once so many in a row have each been larger than the one before.
constexpr int kPatience = 8;
constexpr double kLeniencyPerPass = 0.01;

bool shrinks(uint64_t from, uint64_t to) {
  return static_cast<double>(to) < static_cast<double>(from) * kLeastGain;
}

// Work, and not time, so that an outage in one pass does not make the next look like progress.
uint64_t work_of(const Switchover::Pass& pass) {
  return pass.sent_bytes + pass.examined_bytes / kExaminedPerSent;
}

}  // namespace

void Switchover::handle_pass(const Pass& pass) {
  if (aside_ == Aside::kOnTrial) {
    // If much of it was not written again, it may yet converge, and this pass does not count.
    aside_ =
        shrinks(last_->rewritten_bytes, pass.rewritten_bytes) ? Aside::kRuledOut : Aside::kForGood;
    if (aside_ == Aside::kRuledOut) return;
  }
  if (!last_) budget_ = work_of(pass) / kBudgetDivisor;
  converged_ = is_short(pass.length);
  bool gains_much =
      !last_ || (shrinks(work_of(*last_), work_of(pass)) && !is_bound_by_comparing(pass));
  shrinking_ = still_gains(pass, gains_much);
  // A pass that gained little needs no trial, whatever an earlier one said: there is nothing to
  // lose.
  bool undecided = aside_ == Aside::kNotYet || (aside_ == Aside::kRuledOut && !gains_much);
  if (undecided && is_worth_setting_aside(pass)) {
    aside_ = gains_much ? Aside::kOnTrial : Aside::kForGood;
    shrinking_ = true;
  }
  last_was_first_ = !std::exchange(last_, pass);
}

bool Switchover::still_gains(const Pass& pass, bool gains_much) {
  uint64_t work = work_of(pass);
  passes_since_least_ = work < least_work_ ? 0 : passes_since_least_ + 1;
  least_work_ = std::min(least_work_, work);
  growing_passes_ = last_ && work > work_of(*last_) ? growing_passes_ + 1 : 0;
  if (gains_much) return true;
  if (tracking_ != Tracking::kLog || work > budget_ || growing_passes_ >= kPatience) return false;
  budget_ -= work;
  gains_little_ = fixed_passes_ < 0;
  double good_enough =
      static_cast<double>(least_work_) * (1 + kLeniencyPerPass * passes_since_least_);
  return passes_since_least_ < kPatience || static_cast<double>(work) > good_enough;
}

// On huge pages, a pass may have to compare as much as the one before although it sends far less.
// If that is what took its time, the next will be no shorter, and there is no need to try. The
// first pass tells nothing of this, since it takes all memory whether written or not.
bool Switchover::is_bound_by_comparing(const Pass& pass) const {
  return !last_was_first_ && !shrinks(last_->examined_bytes, pass.examined_bytes) &&
         to_seconds(pass.link_idle) > to_seconds(pass.length) * (1 - kLeastGain);
}

// It is if the rewritten part is much of the pass, and by itself rules out converging.
bool Switchover::is_worth_setting_aside(const Pass& pass) const {
  if (fixed_passes_ >= 0 || pass.rewritten_bytes == 0) return false;
  double share = static_cast<double>(pass.rewritten_bytes) / static_cast<double>(work_of(pass));
  return share >= kLeastToSetAside && !is_short(from_seconds(to_seconds(pass.length) * share));
}

}  // namespace pageferry
