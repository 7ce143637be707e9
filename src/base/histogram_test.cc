#include "base/histogram.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

TEST(Histogram, IsZeroWithoutSamples) { EXPECT_EQ(Histogram().quantile(0.99), 0ns); }

TEST(Histogram, AQuantileIsNeverTooLowAndAtMostASixteenthTooHigh) {
  for (Duration time = 16ns; time < 100h; time += time / 7) {
    Histogram histogram;
    histogram.add(time);
    histogram.add(1000h);
    EXPECT_GE(histogram.quantile(0.5), time);
    EXPECT_LE(histogram.quantile(0.5), time + time / 16);
  }
}

TEST(Histogram, TheSlowestInAHundredIsBeyondP99) {
  Histogram histogram;
  for (int i = 0; i < 99; ++i) histogram.add(1ms);
  histogram.add(1s);
  EXPECT_LT(histogram.quantile(0.99), 2ms);
  histogram.add(1s);
  EXPECT_EQ(histogram.quantile(0.99), 1s);
  EXPECT_EQ(histogram.count(), 101);
}

TEST(Histogram, TakesAnyDuration) {
  Histogram histogram;
  for (Duration time : {Duration::min(), 0ns, Duration::max()}) histogram.add(time);
  EXPECT_LE(histogram.quantile(0.5), 16ns);
  EXPECT_EQ(histogram.quantile(1), Duration::max());
}

}  // namespace
}  // namespace pageferry
