#include "core/link/idle_account.h"

#include "core/testing.h"

namespace pageferry {
namespace {

using enum WaitReason;

class IdleAccountTest : public testing::Test {
 protected:
  IdleAccountTest() { account_.start(kStart); }

  void step(Duration time, const Wait& state, LaneId lane = kBulkLane) {
    account_.handle_step(lane, state, link_.drained_at(), kStart + time);
  }
  void send(Duration time, LaneId lane = kBulkLane) {
    Instant idle_at = link_.drained_at();
    ASSERT_TRUE(link_.bid({{1}, lane, Priority::kUrgent, kChunkBytes}, kStart + time));
    account_.handle_step(lane, {kNever, kSending}, idle_at, kStart + time);
  }
  Duration idle_for(WaitReason reason) const {
    return link_.use().idle[std::to_underlying(reason)];
  }

  LinkScheduler link_{{kChunkBytes * 1e4}, 2 * kChunkBytes};
  IdleAccount account_{link_};
  const Duration frame_ = link_.likely_rate().time_for(kChunkBytes);  // About 100 us.
};

TEST_F(IdleAccountTest, AGapGoesToWhatTheNextFrameWaitedForWhileTheLinkWasIdle) {
  send(0us);
  step(20us, {kNever, kComparing});
  step(150us, {kStart + 400us, kRateCap});
  step(160us, {kNever, kWindow}, kUrgentLane);
  send(430us);
  EXPECT_EQ(idle_for(kComparing), 150us - frame_);
  EXPECT_EQ(idle_for(kRateCap), 250us);
  EXPECT_EQ(idle_for(kLateThread), 30us);
  EXPECT_EQ(idle_for(kWindow) + idle_for(kSending), 0s);
  EXPECT_EQ(link_.use().busy, 2 * frame_);
}

TEST_F(IdleAccountTest, TheReasonChangesWhileALaneSleeps) {
  send(0us);
  account_.handle_no_work(kUrgentLane, kNothingToSend, kStart);
  account_.handle_reason_for_no_work(kScan, kStart + 1ms);
  account_.handle_pause();
  send(3ms, kUrgentLane);
  EXPECT_EQ(idle_for(kNothingToSend), 1ms - frame_);
  EXPECT_EQ(idle_for(kScan), 2ms);
  EXPECT_EQ(account_.before_pause().busy, frame_);
  EXPECT_EQ(account_.after_pause().busy, frame_);
}

}  // namespace
}  // namespace pageferry
