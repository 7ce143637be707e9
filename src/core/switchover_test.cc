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

TEST(Switchover, WhatIsAlwaysRewrittenIsSetAsideAndTheRestGoesOnShrinking) {
  Switchover switchover(-1, 20ms);
  switchover.handle_pass({5s, 16 * kGiB, 16 * kGiB});
  switchover.handle_pass({2s, 16 * kGiB, 5 * kGiB, 2 * kGiB});
  EXPECT_FALSE(switchover.sets_rewritten_aside());
  switchover.handle_pass({2s, 16 * kGiB, 4 * kGiB, 2 * kGiB});
  EXPECT_TRUE(switchover.sets_rewritten_aside());
  EXPECT_FALSE(switchover.is_due(3));

  // However short passes get now, the VM has not converged.
  switchover.handle_pass({1ms, kMiB, kMiB});
  EXPECT_FALSE(switchover.is_due(4));
  switchover.handle_pass({1ms, kMiB, kMiB});
  EXPECT_TRUE(switchover.is_due(5));
  EXPECT_EQ(switchover.allowance(), 0ms);
}

TEST(Switchover, NothingIsSetAsideThatWouldLetTheVmConverge) {
  Switchover shrinking(-1, 20ms), small(-1, 20ms);
  for (uint64_t bytes : {4 * kGiB, 2 * kGiB, kGiB})
    shrinking.handle_pass({1s, bytes, bytes, bytes});
  EXPECT_FALSE(shrinking.sets_rewritten_aside());
  small.handle_pass({30ms, 90 * kMiB, 90 * kMiB, 20 * kMiB});
  small.handle_pass({16ms, 50 * kMiB, 50 * kMiB, 20 * kMiB});
  EXPECT_FALSE(small.sets_rewritten_aside());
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
