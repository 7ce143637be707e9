#include "core/switchover.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

TEST(Switchover, GoesOnWhilePassesShrinkAndThenUsesPostcopy) {
  Switchover switchover(-1, 20ms);
  uint32_t passes = 0;
  for (uint64_t sent : {10 * kGiB, 5 * kGiB, 3 * kGiB}) {
    switchover.handle_pass({1s, sent, sent});
    EXPECT_FALSE(switchover.is_due(++passes));
  }
  switchover.handle_pass({100ms, 3 * kGiB, 3 * kGiB - kMiB});
  EXPECT_TRUE(switchover.is_due(++passes));
  EXPECT_EQ(switchover.allowance(), 0ms);
}

TEST(Switchover, AVmThatConvergesMayWaitForTheRest) {
  Switchover switchover(-1, 20ms);
  EXPECT_FALSE(switchover.is_due(0));
  switchover.handle_pass({5ms});
  EXPECT_TRUE(switchover.is_due(1));
  EXPECT_EQ(switchover.allowance(), 20ms);
}

TEST(Switchover, AFixedCountHoldsUnlessAnOperatorSaysNow) {
  Switchover switchover(2, 20ms);
  switchover.handle_pass({1ms});
  EXPECT_FALSE(switchover.is_due(1));
  EXPECT_TRUE(switchover.is_due(2));
  switchover.handle_order();
  EXPECT_TRUE(switchover.is_due(1));
}

}  // namespace
}  // namespace pageferry
