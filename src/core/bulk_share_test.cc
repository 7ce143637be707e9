#include "core/bulk_share.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

using enum Channel;

constexpr Instant kNow(1h);
constexpr Rate kRate = Rate::gbit(25);

BulkShare one_of_three() {
  BulkShare share;
  share.handle_sent(kBulk, kBlockBytes, kRate, kNow);
  share.handle_rivals(wire::Rivals{3, 0}, kRate, kNow);
  share.handle_report(kBulk, {}, kNow, kNow - 1ms, kNow);
  return share;
}

TEST(BulkShare, HoldsBulkToItsShareAndBehindTheFaultsOfOthers) {
  BulkShare share = one_of_three();
  Instant turn = share.next_turn();
  share.handle_sent(kBulk, kMiB, kRate, kNow);
  share.handle_rivals(wire::Rivals{3, 2 * kMiB}, kRate, kNow);
  share.handle_rivals(wire::Rivals{3, kMiB}, kRate, kNow);  // From a lane that was overtaken.
  EXPECT_EQ(share.next_turn(), turn + kRate.time_for(3 * kMiB) + kRate.time_for(2 * kMiB));
  EXPECT_LE(3 * share.most_blocks() * kBlockBytes, 512 * kKiB);

  share.handle_rivals(std::nullopt, kRate, kNow);
  EXPECT_LE(share.next_turn(), kNow);
}

TEST(BulkShare, WaitsOutAQueueButNotOneLateFrame) {
  BulkShare share = one_of_three();
  std::vector<Duration> places;
  while (places.size() < 8) places.push_back(share.handle_sent(kBulk, kMiB, kRate, kNow));
  Instant turn = share.next_turn();

  share.handle_report(kBulk, places[0], kNow, kNow + places[0] + 5ms, kNow);
  EXPECT_EQ(share.next_turn(), turn);
  for (Duration place : places) share.handle_report(kBulk, place, kNow, kNow + place + 2ms, kNow);
  EXPECT_NEAR(to_seconds(share.next_turn() - turn), 2e-3, 1e-4);
}

TEST(BulkShare, BeginsWithOneFrameAndWaitsToHearOfRivals) {
  BulkShare share;
  share.handle_sent(kBulk, kBlockBytes, kRate, kNow);
  EXPECT_GT(share.next_turn(), kNow + 1ms);

  share.handle_report(kBulk, {}, kNow, kNow, kNow);
  EXPECT_LE(share.next_turn(), kNow);
}

TEST(BulkShare, AScoutThatComesBackAfterTheNextHasLeftStillTellsOfItsQueue) {
  BulkShare share = one_of_three();
  Duration first = share.handle_sent(kBulk, kBlockBytes, kRate, kNow + 10ms);
  share.handle_sent(kBulk, kBlockBytes, kRate, kNow + 16ms);
  share.handle_report(kBulk, first, kNow + 10ms, kNow + 16ms, kNow + 17ms);
  share.handle_sent(kBulk, kBlockBytes, kRate, kNow + 17ms);
  EXPECT_TRUE(share.is_scouting());
}

}  // namespace
}  // namespace pageferry
