#pragma once

#include <algorithm>

#include "base/units.h"

namespace pageferry {

// Says when a dirty log that has failed, or has failed to start, is tried again.
//
// A guest that reboots breaks its log several times within seconds, and the log should be back soon
// after. But each start costs a comparison of all memory, and a guest can go on breaking it for
// ever. So the first try is at once, and the waits double from there. Once those tries are used
// up, each further one needs allow_one_more().
class LogRestarts {
 public:
  static constexpr Duration kFirstWait = 10ms;
  static constexpr int kDoublings = 11;
  // All the waits together, before the log is taken to be lost.
  static constexpr Duration kPatience = kFirstWait * ((1 << kDoublings) - 1);

  void handle_failure(Instant now) {
    due_ = failures_ == 0 ? now : now + kFirstWait * (1 << std::min(failures_ - 1, kDoublings));
    ++failures_;
    allows_one_more_ = false;
  }
  void allow_one_more() { allows_one_more_ = true; }

  bool is_due(Instant now) const { return now >= due_ && (!are_used_up() || allows_one_more_); }
  bool any_failed() const { return failures_ > 0; }
  bool are_used_up() const { return failures_ > kDoublings + 1; }

 private:
  Instant due_;
  int failures_ = 0;
  bool allows_one_more_ = false;
};

}  // namespace pageferry
