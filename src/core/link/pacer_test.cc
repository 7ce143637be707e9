#include "core/link/pacer.h"

#include <gtest/gtest.h>

#include "core/link/flow.h"

namespace pageferry {
namespace {

constexpr Rate kRate = Rate::gbit(25);
constexpr uint64_t kBound = 512 * kKiB;
constexpr Duration kFrameTime = 100us, kRoundTrip = 400us, kTimeout = 50ms;

class PacerTest : public testing::Test {
 protected:
  // A frame whose report comes as it ends.
  void send() {
    Pacer::Booking booking = pacer_.book(kFrameTime, kChunkBytes, now_);
    now_ = booking.ends();
    pacer_.handle_report(booking, booking.starts, now_);
  }

  Pacer pacer_;
  Instant now_{1h};
};

TEST_F(PacerTest, FramesThatWereLongOvertakenHoldNothingBack) {
  std::array<Pacer::Booking, 8> stalled;
  for (Pacer::Booking& booking : stalled) booking = pacer_.book(kFrameTime, kChunkBytes, now_);
  for (int i = 0; i < 1000; ++i) send();
  for (const Pacer::Booking& booking : stalled) pacer_.handle_report(booking, now_, now_);
  pacer_.handle_lost(stalled[0]);
  EXPECT_EQ(pacer_.idle_at(), now_);
  EXPECT_EQ(pacer_.bulk_in_flight(), 0);
}

// The window of a host, as its migrations meet it.
class WindowTest : public testing::Test {
 protected:
  // Returns how many frames went in 5 ms, in which the link has time for 60.
  int fill(uint64_t migration, int most = 100) {
    LinkScheduler::Bid bid{{migration}, {8}, Priority::kPrecopy, kChunkBytes};
    bid.window = 8 * kChunkBytes;
    bid.timeout = kTimeout;
    int count = 0;
    for (Instant end = now_ + 5ms; now_ < end && count < most; now_ += 1us) {
      std::expected<Slot, Wait> slot = link_.bid(bid, now_);
      if (!slot) continue;
      sent_.push_back(*slot);
      ++count;
    }
    link_.withdraw(bid.migration, bid.lane);
    return count;
  }

  LinkScheduler link_{kRate, kBound};
  Instant now_{1h};
  std::vector<Slot> sent_;
};

TEST_F(WindowTest, HoldsAllMigrationsTogether) {
  EXPECT_EQ(fill(1, 5), 5);
  EXPECT_EQ(fill(2), 3);
  EXPECT_EQ(fill(3), 0);
  link_.handle_report(sent_[0], 0s, now_);
  EXPECT_EQ(fill(3), 1);
}

TEST_F(WindowTest, TriesALinkThatHasStoppedWithOneFrameAtATime) {
  EXPECT_EQ(fill(1), 8);
  for (uint64_t migration : {2, 3, 1}) {
    now_ = sent_.back().sent + kTimeout - 5ms;
    EXPECT_EQ(fill(migration), 0);
    EXPECT_EQ(fill(migration), 1);
  }
}

TEST_F(WindowTest, MigrationsTakeTurnsToTryALinkThatHasStopped) {
  fill(1);
  std::array<int, 2> wins{};
  for (Instant end = now_ + 10 * kTimeout; now_ < end; now_ += 10us) {
    for (uint64_t i : {0, 1}) {
      LinkScheduler::Bid bid{{2 + i}, {8}, Priority::kPrecopy, kChunkBytes};
      bid.window = 8 * kChunkBytes;
      bid.timeout = kTimeout + i * 1ms;
      wins[i] += link_.bid(bid, now_) ? 1 : 0;
    }
  }
  EXPECT_NEAR(wins[0], wins[1], 1);
}

TEST_F(WindowTest, StuckFramesCountOnlyUntilTheyAreOvertaken) {
  fill(1);
  now_ += kTimeout;
  EXPECT_EQ(fill(2), 1);
  EXPECT_EQ(fill(2), 0);
  link_.handle_report(sent_.back(), 0s, now_);
  EXPECT_EQ(fill(2), 8);
}

TEST_F(WindowTest, NewsOfAnOvertakenFrameNeitherOpensNorClosesIt) {
  fill(1);
  link_.handle_report(sent_[7], 0s, now_);
  link_.handle_report(sent_[0], 0s, now_);
  link_.handle_lost(sent_[1]);
  EXPECT_EQ(fill(1), 8);
  link_.handle_report(sent_[2], 0s, now_);
  link_.handle_lost(sent_[3]);
  EXPECT_EQ(fill(1), 0);
}

TEST_F(WindowTest, FramesThatAreLostLeaveIt) {
  fill(1);
  link_.handle_lost(sent_[2]);
  EXPECT_EQ(fill(2), 3);
}

TEST_F(WindowTest, ForgetsAMigrationThatHasEnded) {
  fill(1);
  link_.forget({1});
  EXPECT_EQ(fill(2), 8);
}

// What a migration piles up in four round trips, if the link stops after a bare sample.
uint64_t bytes_sent_into_a_stop(Duration round_trip, uint32_t granted, bool may_fault = true) {
  LinkScheduler link(kRate, kBound);
  Flow flow({1}, link);
  Instant now(1h);
  if (may_fault) link.postcopies().handle_progress({2}, 1, now);
  auto bid = [&] { return flow.bid({8}, Priority::kPrecopy, kChunkBytes, false, now); };
  flow.handle_greeting(round_trip);
  flow.handle_grant({now, granted}, now);
  Slot first = bid().value();
  now += round_trip + first.booking.time;
  flow.handle_ack(first, first.booking.time, now);
  uint64_t bytes = 0;
  for (Instant end = now + 4 * round_trip; now < end; now += 1us) bytes += bid() ? kChunkBytes : 0;
  return bytes;
}

TEST(Window, HoldsOneRoundTripOfThePathAndOfTheShareThatIsGranted) {
  for (Duration round_trip : {kRoundTrip, 10 * kRoundTrip}) {
    for (uint32_t sources : {1, 4}) {
      uint64_t bytes = bytes_sent_into_a_stop(round_trip, wire::Grant::kWhole / sources);
      uint64_t path = kRate.bytes_in(round_trip) / sources;
      EXPECT_GE(bytes, path);
      EXPECT_LE(bytes, path + 3 * kChunkBytes);
    }
  }
}

TEST(Window, HasRoomForALongFrameOnlyWhileNoVmCanFaultAndTheLinkIsNotShared) {
  for (Duration round_trip : {kRoundTrip, 10 * kRoundTrip}) {
    uint64_t path = kRate.bytes_in(round_trip);
    uint64_t alone = bytes_sent_into_a_stop(round_trip, wire::Grant::kWhole, false);
    EXPECT_GE(alone, path + kMaxBatchBytes);
    EXPECT_LE(alone, path + kMaxBatchBytes + 2 * kChunkBytes);
    EXPECT_LE(bytes_sent_into_a_stop(round_trip, wire::Grant::kWhole / 4, false),
              path / 4 + 3 * kChunkBytes);
  }
}

}  // namespace
}  // namespace pageferry
