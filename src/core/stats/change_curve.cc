#include "core/stats/change_curve.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace pageferry {

void ChangeCurve::add(Point point) {
  PF_CHECK(point.age > points_.back().age && point.share >= points_.back().share);
  points_.push_back(point);
}

double ChangeCurve::at(Duration age) const {
  if (points_.size() == 1) return 0;
  auto later =
      std::ranges::lower_bound(points_.begin() + 1, points_.end() - 1, age, {}, &Point::age);
  auto earlier = later - 1;
  double steps = to_seconds(age - earlier->age) / to_seconds(later->age - earlier->age);
  if (steps <= 1) return std::lerp(earlier->share, later->share, steps);
  if (later->share >= 1) return 1;
  double spared_in_a_step = (1 - later->share) / (1 - earlier->share);
  return 1 - (1 - earlier->share) * std::pow(spared_in_a_step, steps);
}

}  // namespace pageferry
