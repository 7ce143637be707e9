#include "core/link/link_scheduler.h"

#include <gtest/gtest.h>

#include "core/link/flow.h"

namespace pageferry {
namespace {

using enum Priority;
using Bid = LinkScheduler::Bid;

constexpr Rate kRate = Rate::gbit(25);
constexpr uint64_t kBound = 512 * kKiB;

Bid bid_of(uint64_t migration, uint8_t lane, Priority priority) {
  return {{migration}, {lane}, priority, kChunkBytes};
}

class LinkSchedulerTest : public testing::Test {
 protected:
  // All lanes bid all the time. Returns how often each has won.
  std::vector<int> contend(const std::vector<Bid>& bids, Duration length) {
    std::vector<int> wins(bids.size());
    for (Instant end = now_ + length; now_ < end; now_ += 1us) {
      for (size_t i = 0; i < bids.size(); ++i) wins[i] += link_.bid(bids[i], now_) ? 1 : 0;
      longest_queue_ = std::max(longest_queue_, link_.backlog(now_));
    }
    return wins;
  }

  LinkScheduler link_{kRate, kBound};
  Instant now_{1h};
  Duration longest_queue_{};
};

TEST_F(LinkSchedulerTest, FillsTheLinkWithBulkWithoutPassingTheBound) {
  link_.postcopies().handle_progress({3}, kGiB, now_);
  auto wins =
      contend({bid_of(1, 8, kPrecopy), bid_of(1, 9, kPrecopy), bid_of(2, 8, kPrecopy)}, 100ms);
  EXPECT_GT((wins[0] + wins[1] + wins[2]) * kChunkBytes, 0.99 * kRate.bytes_in(100ms));
  EXPECT_LE(kRate.bytes_in(longest_queue_), kBound);
  EXPECT_NEAR(wins[0] + wins[1], wins[2], 3) << "more lanes are no claim to more of the link";
}

TEST_F(LinkSchedulerTest, PrecopyHasItsTurnEarlierWhileNoVmCanFault) {
  contend({bid_of(1, 8, kPrecopy)}, 10ms);
  EXPECT_GT(kRate.bytes_in(longest_queue_), kBound);
  EXPECT_LE(kRate.bytes_in(longest_queue_ - kGatedLead), kBound);
}

TEST_F(LinkSchedulerTest, SendsNoBulkWhileAnyVmHasUrgentFrames) {
  auto wins =
      contend({bid_of(1, 0, kUrgent), bid_of(2, 0, kUrgent), bid_of(3, 8, kPostcopy)}, 50ms);
  EXPECT_NEAR(wins[0], wins[1], 10);
  EXPECT_EQ(wins[2], 0);
}

TEST_F(LinkSchedulerTest, APausedVmsBulkTakesTurnsWithAStormWhateverTheHostsCap) {
  link_.limit().set(Rate::gbit(1));
  Bid paused = bid_of(2, 8, kPostcopy);
  paused.pressing = true;
  auto wins = contend({bid_of(1, 0, kUrgent), bid_of(1, 1, kUrgent), paused}, 50ms);
  EXPECT_GT(4 * wins[2], wins[0] + wins[1]);
  EXPECT_LE(wins[2], wins[0] + wins[1]);
}

TEST_F(LinkSchedulerTest, BulkThatWaitsBehindAStormTakesTurnsOnceItIsPressing) {
  Bid paused = bid_of(2, 8, kPostcopy);
  contend({bid_of(1, 0, kUrgent), bid_of(1, 1, kUrgent)}, 5ms);
  ASSERT_EQ(contend({bid_of(1, 0, kUrgent), bid_of(1, 1, kUrgent), paused}, 5ms)[2], 0);
  paused.pressing = true;
  auto wins = contend({bid_of(1, 0, kUrgent), bid_of(1, 1, kUrgent), paused}, 50ms);
  EXPECT_GT(4 * wins[2], wins[0] + wins[1]);
}

TEST_F(LinkSchedulerTest, APausedVmsBulkTakesTurnsWithAFaultOnAGiganticPage) {
  Bid fault = bid_of(1, 0, kUrgent), paused = bid_of(2, 8, kPostcopy);
  fault.long_page = paused.pressing = true;
  contend({fault}, 5ms);
  auto wins = contend({fault, paused}, 50ms);
  EXPECT_GT(4 * wins[1], wins[0]);
}

TEST_F(LinkSchedulerTest, LetsAQuietVmSendAPageAheadOfAStorm) {
  contend({bid_of(1, 0, kUrgent)}, 50ms);
  link_.withdraw({1}, {0});
  auto wins = contend({bid_of(2, 0, kUrgent), bid_of(1, 0, kUrgent)}, 700us);
  EXPECT_GE(wins[0], 6);
  EXPECT_LE(wins[1], 1);
}

TEST_F(LinkSchedulerTest, LateNewsOfAMigrationThatHasEndedDoesNotCloseTheWindowOfTheNext) {
  for (bool lost : {true, false}) {
    contend({bid_of(1, 8, kPrecopy)}, 10ms);
    Slot old = link_.bid(bid_of(1, 8, kPrecopy), now_ += 1ms).value();
    link_.forget({1});
    lost ? link_.handle_lost(old) : link_.handle_report(old, 0s, now_ += 1ms);

    Bid next = bid_of(2, 8, kPrecopy);
    next.window = kBound;
    next.timeout = 1s;
    for (int i = 0; i < 10; ++i) {
      std::expected<Slot, Wait> slot = link_.bid(next, now_);
      ASSERT_TRUE(slot) << lost << " " << i;
      link_.handle_report(*slot, 0s, now_ += 1ms);
    }
    link_.forget({2});
  }
}

TEST_F(LinkSchedulerTest, GivesPostcopyMoreThanPrecopy) {
  auto wins = contend({bid_of(1, 8, kPostcopy), bid_of(2, 8, kPrecopy)}, 100ms);
  EXPECT_NEAR(1.0 * wins[0] / wins[1], 4, 0.2);
}

constexpr Duration kRoundTrip = 400us;

// The time on the link of what precopy has in flight at most, beyond the path's and the hosts' own
// time, if those have taken so long over every frame.
Duration spare_window(Duration in_hosts, bool may_fault) {
  LinkScheduler link(kRate, kBound);
  Flow flow({1}, link);
  Instant now{1h};
  if (may_fault) link.postcopies().handle_progress({2}, 1, now);
  auto bid = [&] { return flow.bid({8}, Priority::kPrecopy, kChunkBytes, false, now); };
  flow.handle_greeting(kRoundTrip);
  for (int frames = 0; frames < 1000; ++frames) {
    Slot slot = bid().value();
    now = slot.booking.ends() + kRoundTrip + in_hosts;
    flow.handle_ack(slot, slot.booking.time + in_hosts, now);
  }
  uint64_t bytes = 0;
  for (Instant end = now + 4 * kRoundTrip + in_hosts; now < end; now += 1us)
    bytes += bid() ? kChunkBytes : 0;
  return kRate.time_for(bytes) - kRoundTrip - in_hosts;
}

TEST(WindowOfSlowHosts, HasRoomForOneMoreLongFrameAtMost) {
  const Duration frame = kRate.time_for(kMaxBatchBytes), chunk = kRate.time_for(kChunkBytes);
  for (Duration in_hosts : {500us, 2000us}) {
    Duration more = spare_window(in_hosts, false) - spare_window(0us, false);
    EXPECT_GT(more, frame - chunk);
    EXPECT_LT(more, frame + 2 * chunk);
  }
}

TEST(WindowOfSlowHosts, HasNoSuchRoomWhileAVmCanFault) {
  EXPECT_LT(spare_window(500us, true), 3 * kRate.time_for(kChunkBytes));
}

}  // namespace
}  // namespace pageferry
