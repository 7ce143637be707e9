#include "core/migration/test_pair.h"

namespace pageferry {
namespace {

using enum Decision;
using testing::ElementsAre;

// Every pass finds all memory written, and sends it.
class PassesAreLogged : public TestPair {
 protected:
  void start(int64_t fixed_passes, Cap cap = {}) {
    source_ledger_.ledger.update([&](Record& record) {
      record.fixed_passes = fixed_passes;
      record.started = now_;
      record.cap = cap;
    });
    restart_source();
    source_->handle_tracking(Tracking::kComparing);
  }
  void run(auto done) {
    ASSERT_TRUE(run_until([&] {
      if (auto scan = source_->next_scan()) source_->handle_scanned(*scan, Findings(*scan), now_);
      return done();
    }));
  }
  void run_to_pause() {
    run([&] { return source_->stage() >= Stage::kPausing; });
  }
  void run_passes(uint32_t count) {
    run([&] { return source_ledger_.ledger.record().passes >= count; });
  }

  std::vector<PassLog::Entry> passes() {
    Observation seen;
    source_->observe(seen, now_);
    return {seen.passes.entries().begin(), seen.passes.entries().end()};
  }
  std::vector<Decision> decisions() {
    std::vector<Decision> all;
    for (const PassLog::Entry& pass : passes()) all.push_back(pass.decision);
    return all;
  }
};

TEST_F(PassesAreLogged, WithWhatTheySentAndWhyPrecopyEnded) {
  start(-1);
  run_to_pause();
  ASSERT_THAT(decisions(), ElementsAre(kTooEarly, kStoppedShrinking));
  PassLog::Entry first = passes()[0], second = passes()[1];
  EXPECT_EQ(second.number, 2);
  EXPECT_EQ(second.began, first.began + first.length);
  EXPECT_EQ(second.compared_bytes, 4 * kMiB);
  EXPECT_GE(second.sent_bytes, 4 * kMiB);
  EXPECT_FALSE(second.cut_short);
}

TEST_F(PassesAreLogged, APauseWithoutPrecopyHasItsReasonToo) {
  start(0);
  run_to_pause();
  ASSERT_THAT(decisions(), ElementsAre(kFixedCount));
  EXPECT_EQ(passes()[0].count, 0);
}

TEST_F(PassesAreLogged, AnOrderCutsAPassShort) {
  start(9);
  run_passes(1);
  EXPECT_THAT(decisions(), ElementsAre(kMoreOrdered, kNone));
  ASSERT_TRUE(source_->switch_over(now_));
  run_to_pause();
  ASSERT_THAT(decisions(), ElementsAre(kMoreOrdered, kOrdered));
  EXPECT_TRUE(passes()[1].cut_short);
}

TEST_F(PassesAreLogged, ABrokenLogIsTheReasonForThePassAfterIt) {
  start(-1);
  source_->handle_tracking(Tracking::kLog);
  run([&] { return source_->stage() == Stage::kCopying; });
  source_->handle_tracking(Tracking::kComparing);
  run_passes(1);
  EXPECT_EQ(decisions()[0], kLogBroke);
}

TEST_F(PassesAreLogged, ACapHoldsUpThePauseAndThenAThrottleDoes) {
  start(1, {.max_postcopy = 0s});
  source_.emplace(source_ledger_.ledger, link_, Settings{.max_blackout = 1us}, now_);
  for (Lane* lane : {&urgent_, &bulk_}) reset(*lane);
  run_passes(1);
  source_->handle_throttled({}, {}, now_);
  run_passes(2);
  EXPECT_THAT(decisions(), ElementsAre(kOverCap, kThrottled, kNone));
}

TEST_F(PassesAreLogged, ACapThatHasHeldUpThePauseIsMetInTheEnd) {
  start(1, {.max_postcopy = 100ms});
  run([&] { return source_->stage() == Stage::kCopying; });
  now_ += 150ms;
  run_to_pause();
  EXPECT_THAT(decisions(), ElementsAre(kOverCap, kMeetsCap));
}

TEST_F(PassesAreLogged, AManagersDowntimeHoldsUpThePauseUntilItIsRaised) {
  source_ledger_.ledger.update([](Record& record) { record.ticket = {1}; });
  start(1, Cap::without_postcopy(false));
  run_passes(1);
  source_->steer({.max_downtime = 1s}, now_);
  run_to_pause();
  EXPECT_THAT(decisions(), ElementsAre(kOverDowntime, kFitsDowntime));
}

TEST_F(PassesAreLogged, SoDoesAnotherPostcopy) {
  start(-1);
  link_.postcopies().handle_progress({2}, kGiB, now_);
  run_passes(2);
  EXPECT_THAT(decisions(), ElementsAre(kTooEarly, kOtherPostcopy, kNone));
}

TEST_F(PassesAreLogged, SoDoesALinkThatIsHalfDown) {
  start(1);
  run([&] { return source_->stage() == Stage::kCopying; });
  source_->handle_lane_down(kUrgentLane, {}, now_);
  urgent_.sends = false;
  run_passes(1);
  EXPECT_THAT(decisions(), ElementsAre(kLinkHalfDown));
  now_ += 50ms;
  reset(urgent_);
  urgent_.sends = true;
  run_to_pause();
  EXPECT_THAT(decisions(), ElementsAre(kFixedCount));
  EXPECT_GE(passes()[0].half_down, 50ms);
}

TEST(BlackoutSteps, AVmmsTimesCountOnlyIfTheyLieWithinItsCommand) {
  auto save_is_known = [](CallbackTimes times) {
    BlackoutSteps steps;
    steps.handle_paused({kStart + 1ms, times}, kStart + 5ms);
    return steps[BlackoutStep::kVmmSave].from != kNever;
  };
  EXPECT_TRUE(save_is_known({kStart + 2ms, kStart + 2ms, kStart + 3ms, kStart + 4ms}));
  EXPECT_FALSE(save_is_known({}));
  EXPECT_FALSE(save_is_known({kStart, kStart + 2ms, kStart + 3ms, kStart + 4ms}));
  EXPECT_FALSE(save_is_known({kStart + 2ms, kStart + 2ms, kStart + 4ms, kStart + 3ms}));
  EXPECT_FALSE(save_is_known({kStart + 2ms, kStart + 2ms, kStart + 3ms, kStart + 6ms}));
}

TEST(BlackoutSteps, TheStepsThatAVmmNamesCountOnlyIfTheyLieWithinItsPause) {
  CallbackTimes times{kStart + 1ms, kStart + 2ms, kStart + 7ms, kStart + 8ms};
  times.steps = {.saving = {kStart + 3ms, kStart + 7ms},
                 .manager = {kStart + 4ms, kStart + 5ms},
                 .checking_disks = {kStart + 1ms, kStart + 6ms},
                 .marking_disks = {kStart + 7ms, kStart + 9ms}};
  BlackoutSteps steps;
  steps.handle_paused({kStart, times}, kStart + 10ms);
  EXPECT_EQ(steps[BlackoutStep::kVmmPause].until, kStart + 3ms);
  EXPECT_EQ(steps[BlackoutStep::kVmmSave].from, kStart + 3ms);
  EXPECT_EQ(steps[BlackoutStep::kSourceManager].until, kStart + 5ms);
  EXPECT_EQ(steps[BlackoutStep::kSourceDiskCheck].from, kNever);
  EXPECT_EQ(steps[BlackoutStep::kFenceMark].from, kNever);
}

}  // namespace
}  // namespace pageferry
