#include "core/intake.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

using enum Channel;

constexpr Instant kNow(1h);
constexpr Berth kOwn{1}, kSibling{2}, kOther{3};

class IntakeTest : public testing::Test {
 protected:
  IntakeTest() {
    intake_.join(kOwn, "a", [this](const wire::Rivals& news) { told_ = news.urgent_bytes; });
    intake_.join(kSibling, "a", [](const wire::Rivals&) {});
    intake_.join(kOther, "b", [](const wire::Rivals&) {});
  }

  void send_bulk(Berth id) { intake_.handle_data(id, kBulk, kChunkBytes, kNow); }

  Intake intake_;
  uint64_t told_ = 0;
};

TEST_F(IntakeTest, SpeaksOfRivalsOnlyWhileAnotherHostSends) {
  send_bulk(kOwn);
  send_bulk(kSibling);
  intake_.handle_fault(kSibling, 2 * kMiB, 1, kNow);
  EXPECT_FALSE(intake_.rivals(kOwn, kNow));
  EXPECT_EQ(told_, 0);
  send_bulk(kOther);
  EXPECT_EQ(intake_.rivals(kOwn, kNow)->senders, 3);
  EXPECT_FALSE(intake_.rivals(kOwn, kNow + 1s));
}

TEST_F(IntakeTest, AnnouncesAFaultOnceAndBeforeItsBytesCome) {
  send_bulk(kOwn);
  send_bulk(kOther);
  intake_.handle_fault(kOther, 2 * kMiB, 1, kNow);
  EXPECT_EQ(told_, 2 * kMiB);
  intake_.handle_data(kOther, kUrgent, 3 * kMiB, kNow);
  EXPECT_EQ(told_, 3 * kMiB);
}

TEST_F(IntakeTest, KeepsALittleAheadOfAGiantPage) {
  send_bulk(kOwn);
  send_bulk(kOther);
  intake_.handle_fault(kOther, kGiB, 1, kNow);
  EXPECT_EQ(told_, 4 * kMiB);
  intake_.handle_data(kOther, kUrgent, kMiB, kNow);
  EXPECT_EQ(told_, 5 * kMiB);
}

TEST_F(IntakeTest, LearnsThatPagesOnlyNeedPatches) {
  send_bulk(kOwn);
  auto fault = [&] {
    intake_.handle_fault(kOther, 2 * kMiB, 1, kNow);
    intake_.handle_data(kOther, kUrgent, 64 * kKiB, kNow);
  };
  for (int count = 0; count < 50; ++count) fault();
  uint64_t before = told_;
  fault();
  EXPECT_LT(told_ - before, 256 * kKiB);
}

}  // namespace
}  // namespace pageferry
