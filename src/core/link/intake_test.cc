#include "core/link/intake.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

using enum Channel;

constexpr Instant kNow(1h);
constexpr AttemptId kOwn{1}, kSibling{2}, kOther{3};

class IntakeTest : public testing::Test {
 protected:
  IntakeTest() {
    auto waiting = [this] { return waiting_pages_; };
    auto listen = [this](const wire::Rivals& news) {
      told_ = news.urgent_bytes;
      due_ = news.due_bytes;
    };
    intake_.join(kOwn, "a", {waiting, listen});
    intake_.join(kSibling, "a", {waiting, [](const wire::Rivals&) {}});
    intake_.join(kOther, "b", {waiting, [](const wire::Rivals&) {}});
  }

  void send_bulk(AttemptId id) { intake_.handle_data(id, kBulk, kChunkBytes, kNow); }

  Intake intake_;
  size_t waiting_pages_ = 1;
  uint64_t told_ = 0;
  uint64_t due_ = 0;
};

TEST_F(IntakeTest, SpeaksOfRivalsOnlyWhileAnotherHostSends) {
  send_bulk(kOwn);
  send_bulk(kSibling);
  intake_.handle_fault(kSibling, 2 * kMiB, kNow);
  EXPECT_FALSE(intake_.rivals(kOwn, kNow));
  EXPECT_EQ(told_, 0);
  send_bulk(kOther);
  EXPECT_EQ(intake_.rivals(kOwn, kNow)->senders, 3);
  EXPECT_FALSE(intake_.rivals(kOwn, kNow + 1s));
}

TEST_F(IntakeTest, AnnouncesAFaultOnceAndBeforeItsBytesCome) {
  send_bulk(kOwn);
  send_bulk(kOther);
  intake_.handle_fault(kOther, 2 * kMiB, kNow);
  EXPECT_EQ(told_, 2 * kMiB);
  intake_.handle_data(kOther, kUrgent, 3 * kMiB, kNow);
  EXPECT_EQ(told_, 3 * kMiB);
}

TEST_F(IntakeTest, KeepsALittleAheadOfAGiantPage) {
  send_bulk(kOwn);
  send_bulk(kOther);
  intake_.handle_fault(kOther, kGiB, kNow);
  EXPECT_EQ(told_, 4 * kMiB);
  intake_.handle_data(kOther, kUrgent, kMiB, kNow);
  EXPECT_EQ(told_, 5 * kMiB);
}

TEST_F(IntakeTest, SaysWhatFaultsStillWaitForUntilTheyAreServedOrStuck) {
  send_bulk(kOther);
  intake_.handle_fault(kOther, 2 * kMiB, kNow);
  EXPECT_EQ(due_, 2 * kMiB);
  intake_.handle_data(kOther, kUrgent, kMiB / 2, kNow);
  EXPECT_EQ(due_, 3 * kMiB / 2);

  intake_.handle_data(kOwn, kBulk, kChunkBytes, kNow + 1s);
  EXPECT_EQ(intake_.rivals(kOther, kNow + 1s)->due_bytes, 0);
  waiting_pages_ = 0;
  send_bulk(kOther);
  EXPECT_EQ(intake_.rivals(kOwn, kNow)->due_bytes, 0);
}

TEST_F(IntakeTest, ASenderKeepsItsShareThroughAStormUnlessItMissesItsTurns) {
  send_bulk(kOwn);
  Instant now = kNow;
  auto storm = [&](uint64_t bulk_bytes) {
    for (Instant end = now + 100ms; now < end; now += 1ms) {
      intake_.handle_data(kOther, kUrgent, kChunkBytes, now);
      intake_.handle_data(kOther, kBulk, bulk_bytes, now);
    }
  };
  storm(0);
  EXPECT_TRUE(intake_.rivals(kOther, now));
  storm(kChunkBytes);
  EXPECT_FALSE(intake_.rivals(kOther, now));
}

TEST_F(IntakeTest, LearnsThatPagesOnlyNeedPatches) {
  send_bulk(kOwn);
  auto fault = [&] {
    intake_.handle_fault(kOther, 2 * kMiB, kNow);
    intake_.handle_data(kOther, kUrgent, 64 * kKiB, kNow);
  };
  for (int count = 0; count < 50; ++count) fault();
  uint64_t before = told_;
  fault();
  EXPECT_LT(told_ - before, 256 * kKiB);
}

}  // namespace
}  // namespace pageferry
