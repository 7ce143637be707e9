#include "core/intake.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

using enum Channel;

constexpr Instant kNow(1h);
constexpr Rate kRate = Rate::gbit(25);
constexpr Berth kOwn{1}, kSibling{2}, kOther{3};

Intake three_migrations() {
  Intake intake;
  intake.join(kOwn, "a");
  intake.join(kSibling, "a");
  intake.join(kOther, "b");
  return intake;
}

TEST(Intake, SpeaksOfRivalsOnlyWhileAnotherHostSends) {
  Intake intake = three_migrations();
  intake.handle_data(kSibling, kBulk, kChunkBytes, kNow);
  EXPECT_FALSE(intake.rivals(kOwn, kNow));
  intake.handle_data(kOther, kBulk, kChunkBytes, kNow);
  EXPECT_EQ(intake.rivals(kOwn, kNow), (wire::Rivals{3, 0}));
  EXPECT_FALSE(intake.rivals(kOwn, kNow + 1s));
}

TEST(Intake, AnnouncesAnotherHostsFaultOnceAndBeforeItsBytesCome) {
  Intake intake = three_migrations();
  intake.handle_data(kOther, kBulk, kChunkBytes, kNow);
  intake.handle_fault(kSibling, 2 * kMiB);
  intake.handle_fault(kOther, 2 * kMiB);
  EXPECT_EQ(intake.rivals(kOwn, kNow), (wire::Rivals{2, 2 * kMiB}));
  intake.handle_data(kOther, kUrgent, 3 * kMiB, kNow);
  EXPECT_EQ(intake.rivals(kOwn, kNow), (wire::Rivals{2, 3 * kMiB}));
}

TEST(BulkShare, HoldsBulkToItsShareAndBehindTheFaultsOfOthers) {
  BulkShare share;
  share.handle_rivals(wire::Rivals{3, 0}, kRate, kNow);
  share.handle_sent(kBulk, kMiB, kRate, kNow);
  Instant turn = share.next_turn();

  share.handle_sent(kBulk, kMiB, kRate, kNow);
  share.handle_rivals(wire::Rivals{3, 2 * kMiB}, kRate, kNow);
  share.handle_rivals(wire::Rivals{3, kMiB}, kRate, kNow);  // From a lane that was overtaken.
  EXPECT_EQ(share.next_turn(), turn + kRate.time_for(3 * kMiB) + kRate.time_for(2 * kMiB));
  EXPECT_LE(3 * share.most_blocks() * kBlockBytes, 512 * kKiB);

  share.handle_rivals(std::nullopt, kRate, kNow);
  EXPECT_LE(share.next_turn(), kNow);
}

}  // namespace
}  // namespace pageferry
