#include "core/transfer/switchover.h"

#include <gtest/gtest.h>

#include <cmath>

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

TEST(Switchover, StopsOnceComparingAsMuchAsEverIsWhatTakesTheTime) {
  auto is_due_after = [](Switchover::Pass third) {
    Switchover switchover(-1, 20ms);
    switchover.handle_pass({6s, 16 * kGiB, 16 * kGiB});
    switchover.handle_pass({3s, 16 * kGiB, 6 * kGiB, 0, 1s});
    EXPECT_FALSE(switchover.is_due(2));
    switchover.handle_pass(third);
    return switchover.is_due(3);
  };
  EXPECT_TRUE(is_due_after({2s, 16 * kGiB, 2 * kGiB, 0, 1s}));
  EXPECT_FALSE(is_due_after({2s, 16 * kGiB, 2 * kGiB, 0, 100ms}));
  EXPECT_FALSE(is_due_after({2s, 8 * kGiB, 2 * kGiB, 0, 1s}));
}

TEST(Switchover, AVmThatConvergesMayWaitForTheRest) {
  Switchover switchover(-1, 20ms);
  EXPECT_FALSE(switchover.is_due(0));
  switchover.handle_pass({5ms});
  EXPECT_TRUE(switchover.is_due(1));
  EXPECT_EQ(switchover.allowance(), 20ms);
}

Switchover after_finding_2_gib_rewritten() {
  Switchover switchover(-1, 20ms);
  switchover.handle_pass({5s, 16 * kGiB, 16 * kGiB});
  EXPECT_FALSE(switchover.sets_rewritten_aside());
  switchover.handle_pass({2s, 16 * kGiB, 5 * kGiB, 2 * kGiB});
  EXPECT_TRUE(switchover.sets_rewritten_aside());
  return switchover;
}

TEST(Switchover, WhatIsAlwaysRewrittenIsSetAsideAndTheRestGoesOnShrinking) {
  Switchover switchover = after_finding_2_gib_rewritten();
  switchover.handle_pass({1s, 3 * kGiB, 3 * kGiB, 2 * kGiB});
  EXPECT_TRUE(switchover.sets_rewritten_aside());
  EXPECT_FALSE(switchover.is_due(3));
  EXPECT_EQ(switchover.allowance(), 0ms);
  switchover.handle_pass({1ms, kMiB, kMiB, 2 * kGiB});
  EXPECT_TRUE(switchover.is_due(4) && switchover.sets_rewritten_aside());
  EXPECT_EQ(switchover.allowance(), 20ms);
}

TEST(Switchover, WhatATrialRuledOutIsSetAsideOnceItKeepsPassesFromShrinking) {
  Switchover switchover = after_finding_2_gib_rewritten();
  switchover.handle_pass({100ms, kMiB, kMiB, kGiB});
  switchover.handle_pass({1s, 3 * kGiB, 3 * kGiB, 2 * kGiB});
  EXPECT_FALSE(switchover.sets_rewritten_aside());
  switchover.handle_pass({1s, 3 * kGiB, 3 * kGiB, 2 * kGiB});
  EXPECT_TRUE(switchover.sets_rewritten_aside());
  EXPECT_FALSE(switchover.is_due(5));
}

// Returns the time of the last pass, if each is so much of the one before.
Duration last_of_passes(Tracking tracking, Duration second, double ratio) {
  Switchover switchover(-1, 20ms);
  switchover.handle_tracking(tracking);
  auto pass = [&](Duration length) {
    uint64_t bytes = Rate::gbit(25).bytes_in(length);
    switchover.handle_pass({length, bytes, bytes});
    return length;
  };
  pass(10s);
  Duration last = pass(second);
  while (!switchover.is_due(0)) last = pass(from_seconds(to_seconds(last) * ratio));
  return last;
}

TEST(Switchover, WithALogPassesThatGainLittleGoOnWhileTheyAreCheap) {
  EXPECT_GT(last_of_passes(Tracking::kPages, 200ms, 0.9), 170ms);
  EXPECT_LE(last_of_passes(Tracking::kLog, 200ms, 0.9), 10ms);
  EXPECT_GT(last_of_passes(Tracking::kLog, 4s, 0.9), 3s);
  EXPECT_LT(last_of_passes(Tracking::kLog, 50ms, 1.005), 53ms);
}

TEST(Switchover, WithALogEightPassesInARowThatGrowEndPrecopy) {
  for (double ratio : {1.01, 1.05, 1.2}) {
    EXPECT_NEAR(to_seconds(last_of_passes(Tracking::kLog, 50ms, ratio)), 0.05 * std::pow(ratio, 8),
                1e-4);
  }
}

TEST(Switchover, WhatIsRewrittenMoreSlowlyThanItIsSentMayStillConverge) {
  Switchover switchover = after_finding_2_gib_rewritten();
  switchover.handle_pass({1ms, kMiB, kMiB, kGiB});
  for (uint64_t bytes = kGiB; bytes > 20 * kMiB; bytes /= 2) {
    ASSERT_FALSE(switchover.is_due(3) || switchover.sets_rewritten_aside());
    switchover.handle_pass({Rate::gbit(30).time_for(bytes), bytes, bytes, bytes});
  }
  EXPECT_EQ(switchover.allowance(), 20ms);
}

TEST(Switchover, WhatFitsInTheBlackoutIsNotSetAside) {
  Switchover switchover(-1, 20ms);
  switchover.handle_pass({16ms, 50 * kMiB, 50 * kMiB, 20 * kMiB});
  EXPECT_FALSE(switchover.sets_rewritten_aside());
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
