#include "core/link/reconnector.h"

#include "base/limits.h"
#include "core/testing.h"

namespace pageferry {
namespace {

using enum Reconnector::Need;
using testing::ElementsAre;

class ReconnectorTest : public testing::Test {
 protected:
  // All lanes of a channel go down at kStart, after they had been up.
  void SetUp() override {
    begin(false);
    for (Reconnector& lane : lanes_) come_up(lane, kStart - 1ms, 0s);
    for (Reconnector& lane : lanes_) lane.handle_down(kStart);
  }

  void begin(bool is_new) {
    lanes_.clear();
    for (unsigned index = 0; index < kMaxLanesPerChannel; ++index) {
      lanes_.emplace_back(shared_, LaneId::of(Channel::kBulk, index), Settings{}, is_new, kStart);
    }
  }

  static void come_up(Reconnector& lane, Instant now, Duration took) {
    EXPECT_TRUE(lane.take_turn(kAnyLane, now - took));
    lane.handle_frame(now);
  }

  std::vector<size_t> callers(Reconnector::Need need, Instant now) {
    std::vector<size_t> indices;
    for (size_t index = 0; index < lanes_.size(); ++index) {
      if (lanes_[index].take_turn(need, now)) indices.push_back(index);
    }
    return indices;
  }

  Reconnector::Shared shared_;
  std::vector<Reconnector> lanes_;
};

TEST_F(ReconnectorTest, AfterACutEveryLaneMakesAShortCall) {
  EXPECT_EQ(callers(kAnyLane, kStart + 1900ms).size(), lanes_.size());
  for (const Reconnector& lane : lanes_) EXPECT_EQ(lane.patience(kStart + 1900ms), 50ms);
}

TEST_F(ReconnectorTest, InALastingOutageTwoProbeOneQueuesAndTheRestStandBy) {
  Instant now = kStart + 2100ms;
  EXPECT_THAT(callers(kAnyLane, now), ElementsAre(0, 1, 2));
  EXPECT_EQ(lanes_[0].patience(now), 50ms);
  EXPECT_EQ(lanes_[1].patience(now), 50ms);
  EXPECT_EQ(lanes_[2].patience(now), 8s);

  come_up(lanes_[0], now, 1ms);
  EXPECT_EQ(callers(kNone, now).size(), lanes_.size());
}

TEST_F(ReconnectorTest, ALaneStopsQueuingOnceALaterCallIsAnsweredPromptly) {
  Instant now = kStart + 2100ms;
  EXPECT_TRUE(lanes_[2].take_turn(kAnyLane, now));
  come_up(lanes_[0], now + 1ms, 2ms);
  EXPECT_EQ(lanes_[2].patience(now + 1ms), 8s);
  come_up(lanes_[1], now + 900ms, 1ms);
  EXPECT_EQ(lanes_[2].patience(now + 900ms), 1s);
}

TEST_F(ReconnectorTest, ALoneLaneCallsBetweenTheEndOfAnyOutageAndTheTimeout) {
  for (Duration timeout : {1s, 2s, 15s}) {
    Reconnector::Shared shared;
    Reconnector lane(shared, LaneId::of(Channel::kUrgent, 0), {.peer_timeout = timeout}, false,
                     kStart - 1s);
    come_up(lane, kStart - 1s, 0s);
    lane.handle_down(kStart);
    Instant called = kStart;
    for (Instant now = kStart; now < kStart + timeout - 50ms; now += lane.pause(now)) {
      ASSERT_TRUE(lane.take_turn(kAnyLane, now));
      called = now;
      now += lane.patience(now);
    }
    // The outage had lasted for 150 ms at least when the lane went down.
    EXPECT_GE(called, kStart + timeout - 150ms) << to_seconds(timeout);
  }
}

TEST_F(ReconnectorTest, ACallThatWasLostIsGivenUpWellWithinAShortTimeout) {
  Reconnector lane(shared_, LaneId::of(Channel::kBulk, 1), {.peer_timeout = 1s}, false, kStart);
  for (int call = 0; call < 4; ++call) EXPECT_TRUE(lane.take_turn(kAnyLane, kStart + 150ms));
  EXPECT_EQ(lane.patience(kStart + 150ms), 1s);
  come_up(lanes_[0], kStart + 200ms, 1ms);
  EXPECT_EQ(lane.patience(kStart + 200ms), 250ms);
}

TEST_F(ReconnectorTest, ANewMigrationQueuesAsSoonAsAShortCallHasFailed) {
  begin(true);
  EXPECT_EQ(callers(kAnyLane, kStart).size(), lanes_.size());
  EXPECT_THAT(callers(kAnyLane, kStart + 60ms), ElementsAre(0, 1, 2));
  EXPECT_EQ(lanes_[2].patience(kStart + 60ms), 8s);
}

TEST_F(ReconnectorTest, ASlowDestinationGetsNoMoreLanesUntilItHasLongBeenPrompt) {
  Instant now = kStart + 4s;
  come_up(lanes_[2], now, 1s);
  EXPECT_EQ(lanes_[2].patience(now), 2s);
  for (; now < kStart + 12s; now += 50ms) {
    lanes_[2].handle_frame(now);
    EXPECT_FALSE(lanes_[0].take_turn(kNone, now));
    EXPECT_FALSE(lanes_[3].take_turn(kNone, now));
  }
  EXPECT_EQ(lanes_[2].patience(now), 200ms);
  EXPECT_TRUE(lanes_[3].take_turn(kNone, now));
}

TEST_F(ReconnectorTest, AMoveThatGetsItsTurnCallsAllLanesUnlessOneThatWasUpHasStalled) {
  come_up(lanes_[2], kStart + 4s, 1s);
  EXPECT_THAT(callers(kNone, kStart + 4s), ElementsAre(2));
  EXPECT_EQ(callers(kAllLanes, kStart + 4s).size(), lanes_.size());
  lanes_[2].handle_frame(kStart + 5s);
  EXPECT_THAT(callers(kAllLanes, kStart + 5s), ElementsAre(2));
}

TEST_F(ReconnectorTest, ALaneThatAPassWaitsForQueuesThoughTheDestinationIsSlow) {
  come_up(lanes_[2], kStart + 4s, 1s);
  EXPECT_TRUE(lanes_[3].take_turn(kThisLane, kStart + 4s));
  EXPECT_EQ(lanes_[3].patience(kStart + 4s), 8s);
}

TEST_F(ReconnectorTest, OneLongStopOfTheDestinationIsSoonForgotten) {
  come_up(lanes_[2], kStart + 10s, 7s);
  EXPECT_EQ(callers(kNone, kStart + 18s).size(), lanes_.size());
}

// A lane whose socket is full sends no heartbeats, so nothing else would wake it.
TEST_F(ReconnectorTest, ALaneLooksAgainWhenItsAllowanceForALongStopEnds) {
  Instant now = kStart + 50s;
  come_up(lanes_[2], now, 40s);
  Instant look = lanes_[2].next_look(now);
  ASSERT_LE(look, now + 8s);
  EXPECT_EQ(lanes_[2].patience(look), 200ms);
  EXPECT_EQ(lanes_[2].next_look(look), kNever);
}

TEST_F(ReconnectorTest, AStopOfTheSourceIsNotTakenForASlowDestination) {
  Instant now = kStart + 4s;
  come_up(lanes_[2], now, 0s);
  lanes_[2].handle_sleep(now + 50ms);
  lanes_[2].handle_frame(now + 1s);
  EXPECT_EQ(lanes_[2].patience(now + 1s), 200ms);
  EXPECT_TRUE(lanes_[3].take_turn(kNone, now + 1s));
}

TEST_F(ReconnectorTest, OtherLanesNoticeACutAsSoonAsEverAfterALateAnswer) {
  come_up(lanes_[0], kStart + 1s, 900ms);
  EXPECT_EQ(lanes_[0].patience(kStart + 1s), 200ms);
}

TEST_F(ReconnectorTest, AMoveInLineCallsOneLaneAndAllOnceItHasItsTurn) {
  begin(true);
  EXPECT_THAT(callers(kOneLaneLast, kStart), ElementsAre(0));
  lanes_[0].handle_frame(kStart + 1ms);
  EXPECT_THAT(callers(kNoSecondLane, kStart + 1min), ElementsAre());
  EXPECT_GT(lanes_[3].pause(kStart + 1min), 1h) << "a lane that stands by does not poll";
  EXPECT_EQ(callers(kAnyLane, kStart + 2min).size(), lanes_.size());
}

TEST_F(ReconnectorTest, AfterACutAMoveInLineCallsLongAfterOneThatHasItsTurn) {
  EXPECT_THAT(callers(kOneLaneLast, kStart + 99ms), ElementsAre());
  EXPECT_LE(lanes_[0].pause(kStart + 99ms), 101ms);
  EXPECT_THAT(callers(kOneLaneLast, kStart + 200ms), ElementsAre(0));
  lanes_[0].handle_down(kStart + 201ms);
  EXPECT_THAT(callers(kOneLaneLast, kStart + 300ms), ElementsAre());
  EXPECT_THAT(callers(kOneLane, kStart + 300ms), ElementsAre(0));
}

TEST_F(ReconnectorTest, AfterARestartAMoveInLineCallsLastToo) {
  begin(false);
  EXPECT_THAT(callers(kOneLaneLast, kStart + 99ms), ElementsAre());
  EXPECT_THAT(callers(kOneLaneLast, kStart + 200ms), ElementsAre(0));
}

TEST_F(ReconnectorTest, AMoveInLineQueuesAtADestinationThatIsLongInAnswering) {
  come_up(lanes_[0], kStart + 1min, 1ms);
  lanes_[0].handle_down(kStart + 2min);
  EXPECT_THAT(callers(kOneLaneLast, kStart + 2min + 1900ms), ElementsAre(0));
  Instant now = kStart + 2min + 2s;
  EXPECT_THAT(callers(kOneLaneLast, now), ElementsAre(0, 2));
  EXPECT_EQ(lanes_[2].patience(now), 8s);
}

TEST(Reconnector, BacksOffFromAPeerButNotFromTheVmmThatItAwaits) {
  Reconnector::Shared shared;
  Reconnector lane(shared, LaneId::of(Channel::kUrgent, 0), {.silence = 5s}, true, kStart);
  const Instant now = kStart + 10min;
  lane.handle_down(now, /*awaits_vmm=*/true);
  EXPECT_LE(lane.pause(now), 250ms);
  lane.handle_down(now);
  EXPECT_EQ(lane.pause(now), 5s);
}

}  // namespace
}  // namespace pageferry
