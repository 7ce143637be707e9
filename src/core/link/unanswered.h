#pragma once

#include <algorithm>

#include "base/units.h"

namespace pageferry {

// For how long frames have been in flight without any being acknowledged. Lanes can be up and get
// nothing through, as on a path that drops large packets.
//
// The time is added up look by look, so that neither a wait for the link with nothing in flight
// counts, nor one in which this agent did not run.
class Unanswered {
 public:
  explicit Unanswered(Duration between_looks) : between_looks_(between_looks) {}

  void handle_ack(Instant now) {
    time_ = {};
    counted_until_ = now;
  }
  // Returns when to look again.
  Instant look(bool is_due_an_answer, Instant now) {
    if (is_due_an_answer) time_ += std::min(now - counted_until_, 2 * between_looks_);
    counted_until_ = now;
    return now + between_looks_;
  }
  Duration time() const { return time_; }

 private:
  const Duration between_looks_;
  Duration time_{};
  Instant counted_until_;
};

}  // namespace pageferry
