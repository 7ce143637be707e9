#include "core/link/zeroing_turns.h"

#include "core/testing.h"

namespace pageferry {
namespace {

using enum ZeroingTurns::Phase;

constexpr AttemptId kZeroes{1};
constexpr AttemptId kOther{2};
constexpr Duration kLongestTurn = 1min;

class ZeroingTurnsTest : public testing::Test {
 protected:
  ZeroingTurnsTest() {
    for (AttemptId id : {kZeroes, kOther}) turns_.join(id, kLongestTurn, now_);
  }

  void tell(AttemptId id, ZeroingTurns::Phase phase) { turns_.handle_news(id, phase, left_, now_); }
  bool waits() const { return turns_.must_wait(kZeroes, kStart, now_); }
  // Calls `step` every second, until the page may be zeroed.
  Duration wait_out(auto step) {
    for (step(); waits() && now_ < kStart + 1h; step()) now_ += 1s;
    return now_ - kStart;
  }

  ZeroingTurns turns_;
  Instant now_ = kStart;
  uint64_t left_ = 1'000'000;
};

TEST_F(ZeroingTurnsTest, WaitsFromAnotherVmsNoticeOfItsPauseUntilItHasArrived) {
  EXPECT_FALSE(waits());
  for (ZeroingTurns::Phase phase : {kAboutToPause, kPaused}) {
    tell(kOther, phase);
    EXPECT_TRUE(waits());
  }
  turns_.leave(kOther);
  EXPECT_FALSE(waits());
}

TEST_F(ZeroingTurnsTest, OnlyAMoveInLineWaitsForOneThatIsFinishing) {
  tell(kOther, kFinishing);
  EXPECT_FALSE(waits());
  tell(kZeroes, kInLine);
  EXPECT_TRUE(waits());
}

TEST_F(ZeroingTurnsTest, APausedVmWaitsForNone) {
  tell(kOther, kPaused);
  tell(kZeroes, kAboutToPause);
  EXPECT_FALSE(waits());
}

TEST_F(ZeroingTurnsTest, APostcopyThatIsStuckIsWaitedForBriefly) {
  EXPECT_EQ(wait_out([&] { tell(kOther, kPaused); }), ZeroingTurns::kPatience);
}

TEST_F(ZeroingTurnsTest, APostcopyThatCrawlsIsWaitedForOneTurn) {
  auto crawl = [&] {
    --left_;
    tell(kOther, kPaused);
  };
  EXPECT_EQ(wait_out(crawl), kLongestTurn);
}

TEST_F(ZeroingTurnsTest, AChainOfPostcopiesIsNotWaitedOut) {
  AttemptId latest = kOther;
  auto replace = [&] {
    turns_.leave(latest);
    ++latest.value;
    turns_.join(latest, kLongestTurn, now_);
    tell(latest, kPaused);
  };
  EXPECT_EQ(wait_out(replace), ZeroingTurns::kPatience);
}

}  // namespace
}  // namespace pageferry
