#include "guest/throttle.h"

#include <gtest/gtest.h>

namespace pageferry::guest {
namespace {

double limit(std::vector<Rate> lately, double total) {
  return limit_for_each(lately, {total}).bytes_per_second;
}

TEST(LimitForEach, LeavesLightWritersAlone) {
  EXPECT_EQ(limit({{900}, {10}, {800}, {20}, {0}}, 430), 200);
}

TEST(LimitForEach, HoldsBackAllThatWriteMoreThanTheirShare) {
  EXPECT_EQ(limit({{900}, {100}, {100}}, 90), 30);
}

TEST(LimitForEach, RisesWhenAHeavyWriterStops) { EXPECT_EQ(limit({{200}, {0}, {10}}, 410), 400); }

TEST(LimitForEach, SharesAlikeUntilAnythingIsKnown) { EXPECT_EQ(limit({{0}, {0}}, 100), 50); }

}  // namespace
}  // namespace pageferry::guest
