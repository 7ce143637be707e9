#include "core/link/bulk_share.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

constexpr Instant kNow(1h);
constexpr Rate kRate = Rate::gbit(25);
constexpr Duration kRoundTrip = 400us;

// One of three senders.
class BulkShareTest : public testing::Test {
 protected:
  BulkShareTest() {
    share_.handle_sent(kBlockBytes, kRate, kNow - 1ms);
    tell(0, 0, kNow - 1ms);
    share_.handle_report({}, kNow - 1ms, kNow - 1ms);
  }

  void tell(uint64_t urgent_bytes, uint64_t due_bytes, Instant now = kNow) {
    share_.handle_rivals(wire::Rivals{3, urgent_bytes, due_bytes}, kRate, kRoundTrip, now);
  }

  BulkShare share_;
};

TEST_F(BulkShareTest, HoldsBulkToItsShareAndBehindTheFaultsOfOthers) {
  share_.handle_sent(kMiB, kRate, kNow);
  Instant turn = share_.next_turn();
  share_.handle_sent(kMiB, kRate, kNow);
  tell(2 * kMiB, 2 * kMiB);
  tell(kMiB, kMiB);  // From a lane that was overtaken.
  EXPECT_EQ(share_.next_turn(), turn + kRate.time_for(3 * kMiB) + kRate.time_for(2 * kMiB));
  EXPECT_LE(3 * share_.most_blocks() * kBlockBytes, 512 * kKiB);

  share_.handle_rivals(std::nullopt, kRate, kRoundTrip, kNow);
  EXPECT_LE(share_.next_turn(), kNow);
}

TEST_F(BulkShareTest, WaitsForFaultsThatComeLateAndThenSendsNoFasterThanItsShare) {
  tell(2 * kMiB, 2 * kMiB);
  tell(2 * kMiB, 2 * kMiB, kNow + 5ms);
  Instant turn = share_.next_turn();
  EXPECT_EQ(turn, kNow + 5ms + kRate.time_for(2 * kMiB) - kRoundTrip);
  share_.handle_sent(kChunkBytes / 2, kRate, turn);
  EXPECT_EQ(share_.next_turn(), turn + kRate.time_for(3 * kChunkBytes / 2));
}

TEST_F(BulkShareTest, ExpectsFramesToQueueBehindAllThatIsDue) {
  tell(4 * kMiB, 10 * kMiB);
  EXPECT_EQ(share_.clear_at(), kNow + kRate.time_for(10 * kMiB));
}

TEST_F(BulkShareTest, DoesNotWaitForBytesThatFaultsTurnOutNotToNeed) {
  tell(kMiB, kMiB);
  tell(kMiB, 0);
  EXPECT_EQ(share_.next_turn(), kNow);
}

TEST_F(BulkShareTest, WaitsOutAQueueButNotOneLateFrame) {
  std::vector<Duration> places;
  while (places.size() < 8) places.push_back(share_.handle_sent(kMiB, kRate, kNow));
  Instant turn = share_.next_turn();

  share_.handle_report(places[0], kNow + places[0] + 5ms, kNow);
  EXPECT_EQ(share_.next_turn(), turn);
  for (Duration place : places) share_.handle_report(place, kNow + place + 2ms, kNow);
  EXPECT_NEAR(to_seconds(share_.next_turn() - turn), 2e-3, 1e-4);
}

TEST_F(BulkShareTest, KeepsFramesSmallForAWhileAfterTheLastRivalHasGone) {
  share_.handle_rivals(std::nullopt, kRate, kRoundTrip, kNow);
  share_.handle_sent(32 * kMiB, kRate, kNow);
  EXPECT_LT(share_.most_blocks(), kChunkBlocks);
  share_.handle_sent(32 * kMiB, kRate, kNow);
  EXPECT_EQ(share_.most_blocks(), kChunkBlocks);
}

TEST(BulkShare, BeginsWithOneFrameAndWaitsToHearOfRivals) {
  BulkShare share;
  share.handle_sent(kBlockBytes, kRate, kNow);
  EXPECT_GT(share.next_turn(), kNow + 1ms);

  share.handle_report({}, kNow, kNow);
  EXPECT_LE(share.next_turn(), kNow);
}

}  // namespace
}  // namespace pageferry
