#pragma once

#include "cli/report/html.h"

namespace pageferry::cli {

// Maps a migration's seconds onto a chart. Postcopy may be a hundredth of the whole, so the times
// before and after the pause each have a scale of their own.
class TimeAxis {
 public:
  TimeAxis(double pause_s, double end_s, double left, double right);

  double x(double time_s) const;
  // Lines from `top` to `bottom`, with labels under them.
  Html ticks(double top, double bottom) const;

 private:
  double pause_s_;
  double end_s_;
  double left_;
  double middle_;
  double right_;
};

// The least of 1, 2 or 5 times a power of ten that is at least `value`, which is positive.
double round_up(double value);

}  // namespace pageferry::cli
