#include "core/migration/test_pair.h"

namespace pageferry {
namespace {

using enum Stage;
using wire::Offer;

class Managed : public TestPair {
 protected:
  Managed() {
    for (TestLedger* side : {&source_ledger_, &destination_ledger_}) {
      side->ledger.update([](Record& record) { record.ticket = {1}; });
    }
  }

  void run_to_offer() {
    ASSERT_TRUE(run_until([&] { return destination_->offer() != Offer::kNone; }));
  }
  void idle() {
    Instant until = now_ + 10ms;
    ASSERT_TRUE(run_until([&] { return now_ >= until; }));
  }
  void claim() { destination_->steer({.wants_vm = true}, now_); }
  void keep() { source_->steer({.wants_vm = true}, now_); }
  void cut_off_source_for(Duration time) {
    for (LaneId lane : {kUrgentLane, kBulkLane}) source_->handle_lane_down(lane, {}, now_);
    source_->handle_time(now_ += time);
  }
};

TEST_F(Managed, WithoutPostcopyTheOfferWaitsForAllMemoryAndTheHandoverForTheClaim) {
  run_to_offer();
  EXPECT_EQ(destination_->offer(), Offer::kWhole);
  EXPECT_EQ(destination_->missing_bytes(), 0);
  idle();
  EXPECT_EQ(source_->stage(), kPaused);
  claim();
  ASSERT_TRUE(run_to_end());
  EXPECT_TRUE(runs_at_destination_);
}

TEST_F(Managed, WithPostcopyTheOfferComesFirst) {
  source_->steer({.starts_postcopy = true}, now_);
  run_to_offer();
  EXPECT_EQ(destination_->offer(), Offer::kWithPostcopy);
  EXPECT_GT(destination_->missing_bytes(), 0);
}

TEST_F(Managed, AGuestThatItsManagerHasStoppedWaitsForNoTurn) {
  source_ledger_.ledger.update([](Record& record) { record.fixed_passes = -1; });
  const Turns::Key other = 2;
  link_.turns().join(other, {});
  link_.turns().set(other, {wire::Standing::State::kCopying});
  restart_source();
  source_->join_turns({});
  source_->steer({.max_downtime = 300ms}, now_);
  idle();
  EXPECT_THAT(source_->summary(now_).turn_awaited, testing::HasSubstr("its turn"));
  source_->steer({.max_downtime = Terms::kAnyDowntime}, now_);
  EXPECT_EQ(source_->summary(now_).turn_awaited, "");
}

TEST_F(Managed, ANewDowntimeWakesNobodyOnceTheMoveHasEnded) {
  run_to_offer();
  keep();
  ASSERT_EQ(source_->stage(), kCancelled);
  std::ignore = source_->poll_wakeups();
  source_->steer({.wants_vm = true, .max_downtime = 1h}, now_);
  EXPECT_FALSE(source_->poll_wakeups().tasks);
}

TEST_F(Managed, AnOfferStandsThroughRestartsAndAnySilence) {
  run_to_offer();
  restart_source();
  cut_off_source_for(24h);
  EXPECT_EQ(source_->stage(), kPaused);
  restart_destination();
  run_to_offer();
}

TEST_F(Managed, AnOfferWithPostcopyEndsWhenTheDestinationIsLongOutOfReach) {
  source_->steer({.starts_postcopy = true}, now_);
  run_to_offer();
  source_->handle_time(now_ += 1h);
  EXPECT_EQ(source_->stage(), kPaused) << "the manager may take its time";
  cut_off_source_for(1s);
  EXPECT_EQ(source_->stage(), kPaused);
  cut_off_source_for(1min);
  EXPECT_EQ(source_->stage(), kFailed);
  EXPECT_EQ(source_->next_task(), Task::kResume);
}

TEST_F(Managed, AnOfferThatTimeBringsNamesNoDeadlineInThePast) {
  source_ledger_.ledger.update([](Record& record) { record.fixed_passes = 1; });
  restart_source();
  source_->steer({.max_downtime = 1h}, now_);
  WatchId watch = source_->handle_tracking(Tracking::kLog);
  auto scan = [&] {
    while (source_->next_task() == Task::kScan) {
      Findings found(*source_->next_scan());
      found.watch = watch;
      source_->handle_scanned(*source_->next_scan(), found, now_);
    }
  };
  ASSERT_TRUE(run_until([&] {
    if (source_->stage() == kCopying) scan();
    return destination_->stage() == kPaused;
  }));
  idle();
  source_->steer({.starts_postcopy = true, .max_downtime = 1h}, now_);
  scan();  // The offer now waits a while for the news of clean pages to be sent.
  ASSERT_EQ(source_->offer(), Offer::kNone);
  for (LaneId lane : {kUrgentLane, kBulkLane}) source_->handle_lane_down(lane, {}, now_);
  now_ += 1min;
  EXPECT_GT(source_->handle_time(now_), now_);
}

TEST_F(Managed, TheSourceKeepsAnOfferedVmWithoutAWordFromTheDestination) {
  run_to_offer();
  cut_off_source_for(1s);
  keep();
  EXPECT_EQ(source_->next_task(), Task::kResume);
}

TEST_F(Managed, AClaimThatComesTooLateLoses) {
  run_to_offer();
  claim();
  keep();
  ASSERT_TRUE(run_to_end());
  EXPECT_TRUE(runs_at_source_);
  EXPECT_EQ(destination_->stage(), kCancelled);
}

TEST_F(Managed, AKeepThatComesTooLateLoses) {
  run_to_offer();
  claim();
  ASSERT_TRUE(run_until([&] { return source_->stage() == kHandedOver; }));
  keep();
  ASSERT_TRUE(run_to_end());
  EXPECT_EQ(source_->stage(), kCompleted);
}

TEST_F(Managed, AClaimThatTheNetworkHasDelayedCountsForNothing) {
  run_to_offer();
  claim();
  wire::Frame delayed = std::get<wire::Frame>(destination_->poll_lane(kUrgentLane, now_));
  ASSERT_TRUE(std::get<wire::Status>(delayed).claims);
  EXPECT_TRUE(source_->handle_frame(kUrgentLane, delayed, now_ += kClaimLease));
  EXPECT_EQ(source_->stage(), kPaused);

  // One that still stands is renewed.
  ASSERT_TRUE(run_to_end());
  EXPECT_TRUE(runs_at_destination_);
}

TEST_F(Managed, NoClaimIsMadeOnOrdersThatWereWithdrawnOrHaveLapsed) {
  run_to_offer();
  for (Terms later : {Terms{}, Terms{.wants_vm = true, .claim_lapses = now_}}) {
    claim();
    destination_->steer(later, now_);
    idle();
    EXPECT_EQ(source_->stage(), kPaused);
  }
}

TEST_F(Managed, NoFailureOfTheSourcesTakesTheOfferOfAWholeVmBack) {
  run_to_offer();
  restart_source();
  EXPECT_NE(source_->next_task(), Task::kPause);
  source_->handle_paused(fail("too many open files"), now_);
  EXPECT_EQ(source_->stage(), kPaused);
}

TEST_F(Managed, NorDoesAnAbortThatHasCrossedIt) {
  run_to_offer();
  source_->steer({.wants_vm_unless_whole = true}, now_);
  idle();
  EXPECT_EQ(source_->stage(), kPaused);
}

TEST_F(Managed, AManagerThatAsksFirstCanTakeThePromisedVm) {
  run_to_offer();
  destination_->steer({.wants_vm = true, .asks_first = true}, now_);
  idle();
  EXPECT_TRUE(destination_->is_promised());
  keep();
  EXPECT_EQ(source_->stage(), kHandedOver);
  claim();
  ASSERT_TRUE(run_to_end());
  EXPECT_TRUE(runs_at_destination_);
}

TEST_F(Managed, OrRefuseIt) {
  run_to_offer();
  Terms refusal{.wants_vm = true, .asks_first = true, .refuses_vm = true};
  for (int i = 0; i < 2; ++i) {
    EXPECT_EQ(destination_->stage(), kPaused);
    destination_->steer(refusal, now_);
    idle();
  }
  ASSERT_TRUE(run_to_end());
  EXPECT_TRUE(runs_at_source_);
}

TEST_F(Managed, ButNotIfItIsTheOnlyCopy) {
  run_to_offer();
  Terms refusal{.wants_vm = true, .asks_first = true, .refuses_vm = true};
  destination_->steer(refusal, now_);
  source_->handle_vmm_gone(now_);
  idle();
  destination_->steer(refusal, now_);
  ASSERT_TRUE(run_to_end());
  EXPECT_TRUE(runs_at_destination_);
}

TEST_F(Managed, NorIfItHasBecomeThatSinceTheSourcesLastWord) {
  run_to_offer();
  destination_->steer({.wants_vm = true, .asks_first = true}, now_);
  idle();
  ASSERT_TRUE(destination_->is_promised());
  source_->handle_vmm_gone(now_);
  destination_->steer({.wants_vm = true, .asks_first = true, .refuses_vm = true}, now_);
  ASSERT_TRUE(run_to_end());
  EXPECT_TRUE(runs_at_destination_);
}

// The source has heard of the refusal, and its VMM has yet to answer the resume.
class GivenBack : public Managed {
 protected:
  void SetUp() override {
    source_ledger_.ledger.resume_note() = ResumeNote::kNotBegun;
    run_to_offer();
    ASSERT_TRUE(run_until([&] {
      destination_->steer({.wants_vm = true, .asks_first = true, .refuses_vm = true}, now_);
      return source_->next_task() == Task::kResume;
    }));
    source_resumes_ = false;
    idle();
  }
};

TEST_F(GivenBack, TheDestinationKeepsItsCopyUntilTheSourceHasResumed) {
  EXPECT_EQ(destination_->stage(), kPaused);
  EXPECT_FALSE(source_->abandon(now_));
  source_resumes_ = true;
  ASSERT_TRUE(run_to_end());
  EXPECT_TRUE(runs_at_source_);
  EXPECT_EQ(destination_->stage(), kFailed);
}

TEST_F(GivenBack, AResumeThatIsSlowToFailIsTriedForHalfAMinute) {
  Instant began = now_;
  while (source_->summary(now_).resumption == Resumption::kOpen && now_ < began + 1h)
    source_->handle_resumed(fail("the disk is locked"), now_ += 5250ms);
  EXPECT_GE(now_ - began, 30s);
  EXPECT_LT(now_ - began, 40s);
}

TEST_F(GivenBack, ItTakesTheVmIfTheSourcesVmmGoesBeforeItHasRunIt) {
  source_->handle_vmm_gone(now_);
  ASSERT_TRUE(run_to_end());
  EXPECT_TRUE(runs_at_destination_);
}

TEST_F(GivenBack, ButNotIfThatMayHaveRunIt) {
  source_ledger_.ledger.resume_note() = ResumeNote::kBegun;
  source_->handle_vmm_gone(now_);
  ASSERT_TRUE(run_to_end());
  EXPECT_FALSE(runs_at_destination_);
}

TEST_F(GivenBack, ItCannotBeTakenOverFromASourceThatMayHaveRunIt) {
  for (LaneId lane : {kUrgentLane, kBulkLane}) destination_->handle_lane_down(lane, now_);
  EXPECT_FALSE(destination_->take_over(now_ + 1h));
}

TEST_F(GivenBack, NeitherARestartNorAClaimUndoesThePromise) {
  restart_destination();
  restart_source();
  idle();
  claim();
  idle();
  EXPECT_EQ(destination_->stage(), kPaused);
  EXPECT_EQ(source_->next_task(), Task::kResume);
}

TEST_F(Managed, EndingTheSourcesVmmHandsAnOfferedVmOver) {
  run_to_offer();
  restart_source();
  source_->handle_vmm_gone(now_);
  ASSERT_TRUE(run_to_end());
  EXPECT_EQ(destination_->stage(), kCompleted);
}

// The source's VMM has gone, and the destination's waits for its manager.
class Unclaimed : public Managed {
 protected:
  void SetUp() override {
    destination_ledger_.ledger.resume_note() = ResumeNote::kNotBegun;
    destination_resumes_ = false;
    run_to_offer();
    source_->handle_vmm_gone(now_);
    idle();
    ASSERT_EQ(destination_->stage(), kHandedOver);
  }
  bool is_taken_back() {
    cut_off_source_for(1h);
    return source_->take_back(now_).has_value();
  }
};

TEST_F(Unclaimed, ItCanBeTakenBackFromAHostThatIsOff) {
  restart_destination();
  idle();
  EXPECT_TRUE(is_taken_back());
}

TEST_F(Unclaimed, ItCannotBeAbandonedWhileItsVmmPutsTheResumeOff) {
  destination_->handle_resumed(fail("not yet"), now_);
  EXPECT_FALSE(destination_->abandon(now_));
  EXPECT_EQ(destination_->stage(), kHandedOver);
}

TEST_F(Unclaimed, ItCannotBeTakenBackOnceItsResumeHasBegun) {
  destination_ledger_.ledger.resume_note() = ResumeNote::kBegun;
  idle();
  EXPECT_FALSE(is_taken_back());
}

TEST_F(Managed, AnOfferedVmCannotBeAbandonedAtTheDestination) {
  run_to_offer();
  restart_destination();
  EXPECT_FALSE(destination_->abandon(now_));
  EXPECT_EQ(destination_->stage(), kPaused);
}

TEST_F(Managed, AnOperatorCannotGoBehindTheManagersBack) {
  EXPECT_FALSE(source_->switch_over(now_));
  run_to_offer();
  EXPECT_FALSE(source_->cancel(now_));
  EXPECT_FALSE(destination_->cancel(now_));
  idle();
  EXPECT_EQ(source_->stage(), kPaused);
}

}  // namespace
}  // namespace pageferry
