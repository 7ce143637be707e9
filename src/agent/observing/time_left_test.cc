#include "agent/observing/time_left.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

class TimeLeftTest : public testing::Test {
 protected:
  double guess_at(Duration time, double progress, uint64_t remaining_bytes) {
    summary_.progress = {static_cast<uint32_t>(progress * 1e6), 0, remaining_bytes};
    return to_seconds(time_left_.guess(summary_, Instant(time)).value_or(-1s));
  }

  Summary summary_;
  Duration last_{};
  TimeLeft time_left_{last_};
};

TEST_F(TimeLeftTest, DoesNotStartAfreshWithEachPass) {
  EXPECT_EQ(guess_at(100ms, 0.007, 99 * kGiB), -1);
  EXPECT_NEAR(guess_at(5s, 0.35, 50 * kGiB), 9.3, 0.1);
  EXPECT_NEAR(guess_at(10s, 0.7, 0), 4.3, 0.1);
  EXPECT_NEAR(guess_at(10100ms, 0.701, 100 * kGiB), 4.3, 0.1);
}

TEST_F(TimeLeftTest, RisesNoFasterThanTheClock) {
  double before = guess_at(10s, 0.8, 0);
  summary_.record.paused = summary_.record.handed_over = Instant(10s);
  summary_.transferred_bytes = 10 * kGiB;
  EXPECT_NEAR(guess_at(10100ms, 0.8, 100 * kGiB), before + 0.1, 1e-6);
}

TEST_F(TimeLeftTest, IsUnknownWhileTheMoveWaitsOrDoesNotConverge) {
  EXPECT_GT(guess_at(10s, 0.8, 0), 0);
  summary_.is_held_back = true;
  EXPECT_EQ(guess_at(11s, 0.8, 0), -1);
  summary_.is_held_back = false;
  summary_.waiting_for = "the agent on b";
  EXPECT_EQ(guess_at(12s, 0.8, 0), -1);
}

TEST_F(TimeLeftTest, LeavesOutTheWaitThatASourceHasCounted) {
  summary_.turn_wait = 100s;
  EXPECT_NEAR(guess_at(101s, 0.5, 0), 1, 1e-6);
}

TEST_F(TimeLeftTest, LeavesOutTheWaitThatADestinationHasSeen) {
  summary_.turn_awaited = "its turn";
  EXPECT_EQ(guess_at(100s, 0, kGiB), -1);
  summary_.turn_awaited.clear();
  EXPECT_NEAR(guess_at(101s, 0.5, 0), 1, 1e-6);
}

TEST_F(TimeLeftTest, GoesByThePaceOfPostcopy) {
  summary_.record.paused = summary_.record.handed_over = Instant(10s);
  summary_.transferred_bytes = 10 * kGiB;
  EXPECT_NEAR(guess_at(10s, 0.8, 20 * kGiB), 20, 1e-6);
  EXPECT_NEAR(guess_at(11s, 0.9, 15 * kGiB), 3, 1e-6);
}

}  // namespace
}  // namespace pageferry
