#pragma once

#include <algorithm>
#include <optional>

#include "base/limits.h"

namespace pageferry {

// An operator's cap on a rate. Only bulk waits for it. Urgent frames go at once, and the bulk that
// follows makes up for them.
class RateLimit {
 public:
  explicit RateLimit(std::optional<Rate> rate = {}) : rate_(rate) {}

  // Nothing lifts the cap. What was owed under the old one is forgiven.
  void set(std::optional<Rate> rate) { *this = RateLimit(rate); }
  std::optional<Rate> rate() const { return rate_; }
  Rate applied_to(Rate rate) const { return std::min(rate, rate_.value_or(rate)); }

  // When a frame may be sent that has to let `ahead` bytes go first.
  Instant next_turn(uint64_t ahead = 0) const {
    return rate_ ? paid_until_ + rate_->time_for(ahead) : Instant();
  }
  void handle_sent(uint64_t bytes, Instant now) {
    if (!rate_) return;
    Duration time = rate_->time_for(bytes);
    // A frame of bulk is always paid for in full, however long it is.
    Duration most = std::max({kLongestDebt, rate_->time_for(2 * kChunkBytes), time});
    Instant owed = std::max(paid_until_, now - time / 2) + time;
    paid_until_ = std::max(paid_until_, std::min(owed, now + most));
  }

 private:
  // Faults may run far above the cap, and postcopy should not stand still for long afterwards.
  static constexpr Duration kLongestDebt = 1s;

  std::optional<Rate> rate_;
  Instant paid_until_;  // A thread that is up to half a frame late for this loses nothing.
};

}  // namespace pageferry
