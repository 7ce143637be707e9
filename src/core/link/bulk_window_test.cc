#include "core/link/bulk_window.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

constexpr Duration kFrameTime = 125us, kRoundTrip = 1ms, kTimeout = 5ms;

class BulkWindowTest : public testing::Test {
 protected:
  // Returns how many frames it took.
  int fill(uint64_t migration, Duration round_trip = kRoundTrip, int most = 100) {
    int count = 0;
    for (; count < most && !window_.poll({migration}, senders_, now_); ++count) {
      sent_.push_back({sent_.size() * kChunkBytes, kChunkBytes, now_, now_, now_ + kFrameTime});
      window_.handle_sent({migration}, sent_.back(), round_trip, now_ + kTimeout);
    }
    return count;
  }

  BulkWindow window_;
  uint64_t senders_ = 1;
  Instant now_{1h};
  std::vector<Slot> sent_;
};

TEST_F(BulkWindowTest, HoldsAllMigrationsTogetherToOneRoundTrip) {
  EXPECT_EQ(fill(1, kRoundTrip, 5), 5);
  EXPECT_EQ(fill(2), 3);
  EXPECT_EQ(fill(3), 0);
  window_.handle_delivered(sent_[0], now_);
  EXPECT_EQ(fill(3), 1);
}

TEST_F(BulkWindowTest, LetsALongerPathHaveMoreInFlight) {
  fill(1, kRoundTrip, 4);
  EXPECT_EQ(fill(2, 4 * kRoundTrip), 16);
}

TEST_F(BulkWindowTest, LeavesWhatARivalsShareSavesToOtherDestinations) {
  senders_ = 4;
  EXPECT_EQ(fill(1), 2);
  senders_ = 1;
  EXPECT_EQ(fill(2), 6);
}

TEST_F(BulkWindowTest, TriesALinkThatHasStoppedWithOneFrameAtATime) {
  fill(1);
  now_ += kTimeout;
  EXPECT_EQ(fill(2), 1);
  now_ += kTimeout;
  EXPECT_EQ(fill(3), 0);
  now_ += kTimeout;
  EXPECT_EQ(fill(3), 1);
}

TEST_F(BulkWindowTest, AddsNothingToOverdueFramesWhileThoseAheadOfThemArrive) {
  fill(1);
  now_ += kTimeout;
  window_.handle_delivered(sent_[0], now_);
  EXPECT_EQ(fill(2), 0);
  now_ += kTimeout;
  EXPECT_EQ(fill(2), 1);
}

TEST_F(BulkWindowTest, AStuckMigrationGivesWayOnceItHasBeenOvertaken) {
  fill(1);
  now_ += kTimeout;
  fill(2);
  window_.handle_delivered(sent_.back(), now_);
  EXPECT_EQ(fill(2), 8);
}

TEST_F(BulkWindowTest, AfterADrainTheMigrationThatAskedGoesFirst) {
  window_.drain_for({1}, kRoundTrip, now_);
  EXPECT_EQ(fill(1), 0);
  now_ += kRoundTrip;
  EXPECT_EQ(fill(2), 0);
  EXPECT_EQ(fill(1, kRoundTrip, 1), 1);
  EXPECT_EQ(fill(2), 7);
}

TEST_F(BulkWindowTest, ForgetsAMigrationThatHasEnded) {
  fill(1);
  window_.drain_for({1}, kRoundTrip, now_);
  window_.forget({1});
  EXPECT_EQ(fill(2), 8);
}

}  // namespace
}  // namespace pageferry
