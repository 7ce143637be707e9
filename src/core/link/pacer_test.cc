#include "core/link/pacer.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "base/limits.h"

namespace pageferry {
namespace {

constexpr Rate kNominal = Rate::gbit(25);
constexpr Duration kRoundTrip = 400us;

// A sender that always has a chunk ready, and a link of which the pacer knows only the reports.
class PacerTest : public testing::Test {
 protected:
  void run(Duration length, Rate link, Duration lead = 50us) {
    for (Instant end = now_ + length; now_ < end; now_ += 5us) {
      for (; !flights_.empty() && flights_.front().second.ended + kRoundTrip <= now_;
           flights_.pop_front()) {
        pacer_.handle_report(flights_.front().first, flights_.front().second, now_);
      }
      if (pacer_.idle_at() > now_ + lead || flights_.size() == 16) continue;
      Instant starts = std::max(now_, link_idle_at_);
      link_idle_at_ = starts + link.time_for(kChunkBytes);
      flights_.emplace_back(pacer_.send(kChunkBytes, now_), Passage{starts, link_idle_at_});
      longest_wait_ = std::max(longest_wait_, starts - now_);
    }
  }

  Pacer pacer_{kNominal, 64 * kKiB};
  Instant now_{1h};
  Instant link_idle_at_;
  Duration longest_wait_{};
  std::deque<std::pair<Slot, Passage>> flights_;
};

TEST_F(PacerTest, FramesThatWereLongOvertakenHoldNothingBack) {
  std::array<Slot, 8> stalled;
  for (Slot& slot : stalled) slot = pacer_.send(kChunkBytes, now_);
  run(100ms, kNominal);
  for (const Slot& slot : stalled) pacer_.handle_report(slot, {now_, now_}, now_);
  EXPECT_LT(pacer_.idle_at(), now_ + 1ms);
}

TEST_F(PacerTest, FindsTheRateOfASlowerLinkAndKeepsItsQueueShort) {
  run(50ms, Rate::gbit(9));
  longest_wait_ = {};
  run(500ms, Rate::gbit(9));
  EXPECT_NEAR(pacer_.rate().as_gbit(), 9, 1);
  EXPECT_LT(longest_wait_, Rate::gbit(9).time_for(2 * kChunkBytes));
}

TEST_F(PacerTest, ReportsThatComeOutOfTurnDoNotHideASlowerLink) {
  Instant starts = now_;
  for (int i = 0; i < 100; ++i) {
    Passage passage{starts, starts + Rate::gbit(9).time_for(kChunkBytes)};
    flights_.emplace_back(pacer_.send(kChunkBytes, now_), passage);
    starts = passage.ended;
  }
  for (size_t i = 0; i + 2 < flights_.size(); i += 7) std::swap(flights_[i], flights_[i + 2]);
  for (const auto& [slot, passage] : flights_) pacer_.handle_report(slot, passage, starts);
  EXPECT_LE(pacer_.rate().as_gbit(), 9);
}

TEST_F(PacerTest, ComesBackFromAVerySlowLink) {
  run(5s, Rate::gbit(0.05));
  EXPECT_LT(pacer_.rate().as_gbit(), 0.1);
  run(5s, kNominal);
  EXPECT_EQ(pacer_.share(), 1);
}

TEST_F(PacerTest, LearnsFromABurstThatALinkHasRecovered) {
  run(200ms, Rate::gbit(2));
  run(5ms, Rate::gbit(2), 4ms);
  EXPECT_LT(pacer_.rate().as_gbit(), 2.2) << "a burst alone proves nothing";
  run(15ms, kNominal, 4ms);
  EXPECT_GT(pacer_.rate().as_gbit(), 22);
}

TEST(Pacer, KeepsToTheNominalRateOnAFasterLink) {
  Pacer pacer(Rate::gbit(1), 64 * kKiB);
  Instant now(1h);
  Slot slot = pacer.send(kChunkBytes, now);
  pacer.handle_report(slot, {now, now + 84us}, now + 500us);
  EXPECT_EQ(pacer.idle_at(), slot.ends);
}

TEST_F(PacerTest, DoesNotTakeOneStallForASlowerLink) {
  run(10ms, kNominal);
  link_idle_at_ += 20ms;
  run(30ms, kNominal);
  EXPECT_GT(pacer_.rate().as_gbit(), 22);
}

TEST(PathClock, TellsAQueueFromThePathWhateverThePeersClockSays) {
  PathClock clock;
  Instant sent(1h);
  EXPECT_EQ(clock.started(0, sent, sent + 7h, sent + 1ms), sent);
  EXPECT_EQ(clock.started(0, sent, sent + 7h + 300us, sent + 1ms), sent + 300us);
}

TEST(PathClock, DoubtsAPathThatKeepsGettingShorter) {
  PathClock clock;
  Instant sent(1h);
  auto doubts_after = [&](Duration delay) {
    clock.started(0, sent, sent + delay, sent + 10ms);
    return clock.poll_doubt(sent + 10ms);
  };
  EXPECT_FALSE(doubts_after(4ms));
  EXPECT_FALSE(doubts_after(5ms));
  EXPECT_FALSE(doubts_after(4ms - 15us));
  EXPECT_TRUE(doubts_after(4ms - 30us));
  EXPECT_FALSE(doubts_after(4ms - 30us));
}

TEST(PathClock, ChecksAPathThatWasInUseWhenItWasFirstMeasured) {
  PathClock busy, idle;
  Instant sent(1h);
  busy.handle_busy_path(sent);
  for (PathClock* clock : {&busy, &idle}) {
    clock->started(0, sent, sent + 1ms, sent + 2ms);
    clock->handle_busy_path(sent);
    int doubts = 0;
    for (Instant now = sent; now < sent + 1s; now += 1ms) doubts += clock->poll_doubt(now) ? 1 : 0;
    EXPECT_EQ(doubts, clock == &busy ? 2 : 0);
  }
}

TEST(PathClock, AllowsForDriftSinceAFrameWasSentAndNotSinceItWasHeardOf) {
  PathClock clock;
  Instant sent(1h), later = sent + 10s;
  clock.started(0, sent, sent + 7h, later);
  EXPECT_EQ(clock.started(0, later, later + 7h + 1ms, later + 2ms), later);
}

}  // namespace
}  // namespace pageferry
