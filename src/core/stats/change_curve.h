#pragma once

#include <vector>

#include "base/units.h"

namespace pageferry {

// The share of a VM's memory that differs from what it was a given time before. One rate cannot say
// this, because a guest writes the same places again and again.
class ChangeCurve {
 public:
  struct Point {
    Duration age{};
    double share = 0;
  };

  // Each point is older than the one before, and its share is no less.
  void add(Point point);
  const std::vector<Point>& points() const { return points_; }

  // Past the last point, unchanged memory is taken to keep its last chance of being written. The
  // hottest places go first, so that chance really falls, and this errs towards too much.
  double at(Duration age) const;

 private:
  std::vector<Point> points_ = {{}};
};

}  // namespace pageferry
