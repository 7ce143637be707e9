#include "core/stats/change_curve.h"

#include <gtest/gtest.h>

#include <cmath>

namespace pageferry {
namespace {

ChangeCurve curve(double after_1s, double after_2s) {
  ChangeCurve result;
  result.add({1s, after_1s});
  result.add({2s, after_2s});
  return result;
}

TEST(ChangeCurve, JoinsItsPointsFromZeroOn) {
  EXPECT_DOUBLE_EQ(curve(0.2, 0.3).at(0s), 0);
  EXPECT_DOUBLE_EQ(curve(0.2, 0.3).at(500ms), 0.1);
  EXPECT_DOUBLE_EQ(curve(0.2, 0.3).at(1500ms), 0.25);
  EXPECT_DOUBLE_EQ(ChangeCurve().at(1s), 0);
}

TEST(ChangeCurve, ExtendsUniformWritesExactly) {
  auto uniform = [](double seconds) { return 1 - std::exp(-seconds / 100); };
  EXPECT_NEAR(curve(uniform(1), uniform(2)).at(300s), uniform(300), 1e-9);
}

TEST(ChangeCurve, StaysFlatOnceTheHotSetIsUsedUp) {
  EXPECT_DOUBLE_EQ(curve(0.25, 0.25).at(1h), 0.25);
  EXPECT_DOUBLE_EQ(curve(1, 1).at(1h), 1);
}

}  // namespace
}  // namespace pageferry
