#include "core/switchover.h"

namespace pageferry {
namespace {

// Another pass is worth it only if the last took less than this share of the one before. So all
// passes together take at most about four times as much as the first.
constexpr double kLeastGain = 0.75;
// Comparing this many bytes takes about as long as sending one.
constexpr uint64_t kExaminedPerSent = 16;

bool shrinks(uint64_t from, uint64_t to) {
  return static_cast<double>(to) < static_cast<double>(from) * kLeastGain;
}

// Work, and not time, so that an outage in one pass does not make the next look like progress.
uint64_t work_of(const Switchover::Pass& pass) {
  return pass.sent_bytes + pass.examined_bytes / kExaminedPerSent;
}

}  // namespace

void Switchover::handle_pass(const Pass& pass) {
  converged_ = !set_aside_ && is_short(pass.length);
  shrinking_ = !last_ || shrinks(work_of(*last_), work_of(pass));
  if (is_worth_setting_aside(pass)) set_aside_ = shrinking_ = true;
  last_ = pass;
}

// It is if the rewritten part has not shrunk, rules out converging, and is much of the pass.
bool Switchover::is_worth_setting_aside(const Pass& pass) const {
  if (fixed_passes_ >= 0 || set_aside_ || !last_ || last_->rewritten_bytes == 0) return false;
  if (shrinks(last_->rewritten_bytes, pass.rewritten_bytes)) return false;
  double share = static_cast<double>(pass.rewritten_bytes) / static_cast<double>(work_of(pass));
  return 1 - share < kLeastGain && !is_short(from_seconds(to_seconds(pass.length) * share));
}

}  // namespace pageferry
