#include "core/migration/test_pair.h"

namespace pageferry {
namespace {

using enum Stage;
using testing::HasSubstr;

class Handover : public TestPair {
 protected:
  // The source has given the VM up, and the destination is yet to hear so.
  void run_to_handover() {
    ASSERT_TRUE(run_until([&] { return source_->stage() == kHandedOver; }));
    ASSERT_EQ(destination_->stage(), kPaused);
  }

  // The destination has loaded the VM and has all its memory, and the source has not heard so.
  void run_until_all_is_there() {
    source_hears_ = kCopying;
    ASSERT_TRUE(run_until(
        [&] { return destination_->stage() == kPaused && destination_->missing_bytes() == 0; }));
    source_hears_ = kLost;
  }

  void cut_off_for(Duration time) {
    for (LaneId lane : {kUrgentLane, kBulkLane}) destination_->handle_lane_down(lane, now_);
    now_ += time;
    destination_->handle_time(now_);
  }

  // The largest state takes 21 ms to send, and the lanes are reset every 5.
  void load_while_resetting(std::initializer_list<Lane*> lanes) {
    state_bytes_ = kMaxStateBytes;
    for (int resets = 0; resets < 8; ++resets) {
      Instant next = now_ + 5ms;
      ASSERT_TRUE(run_until([&] { return now_ >= next || destination_->stage() >= kPaused; }));
      if (destination_->stage() >= kPaused) return;
      for (Lane* lane : lanes) reset(*lane);
    }
    FAIL() << "the state never arrived";
  }

  void expect_ending(Stage ending) {
    ASSERT_TRUE(run_to_end());
    EXPECT_EQ(source_->stage(), ending);
    EXPECT_EQ(destination_->stage(), ending);
    EXPECT_EQ(runs_at_source_, stays_at_source(ending));
    EXPECT_EQ(runs_at_destination_, !stays_at_source(ending));
  }
};

TEST_F(Handover, ACancelWhileTheVmIsPausedResumesItAtTheSource) {
  ASSERT_TRUE(run_until([&] { return !runs_at_source_; }));
  EXPECT_TRUE(source_->cancel(now_));
  expect_ending(kCancelled);
}

TEST_F(Handover, ACancelAfterItIsRefusedOnBothSides) {
  run_to_handover();
  EXPECT_THAT(source_->cancel(now_).error().message, HasSubstr("handed over"));
  ASSERT_TRUE(run_until([&] { return destination_->stage() == kHandedOver; }));
  EXPECT_THAT(destination_->cancel(now_).error().message, HasSubstr("handed over"));
  expect_ending(kCompleted);
}

TEST_F(Handover, ACancelAtTheDestinationIsDecidedByTheSource) {
  ASSERT_TRUE(run_until([&] { return !runs_at_source_; }));
  EXPECT_EQ(destination_->cancel(now_).error().kind, Error::Kind::kPending);
  expect_ending(kCancelled);
  EXPECT_TRUE(destination_->cancel(now_));
}

TEST_F(Handover, ACancelThatCrossesItIsRefused) {
  run_to_handover();
  EXPECT_EQ(destination_->cancel(now_).error().kind, Error::Kind::kPending);
  expect_ending(kCompleted);
  EXPECT_EQ(destination_->cancel(now_).error().kind, Error::Kind::kRefused);
}

TEST_F(Handover, ACancelAtTheDestinationNeverEndsAVmThatCannotStay) {
  ASSERT_TRUE(run_until([&] { return !runs_at_source_; }));
  source_->handle_vmm_gone(now_);
  EXPECT_FALSE(destination_->cancel(now_));
  expect_ending(kCompleted);
}

TEST_F(Handover, NoTimeoutAtTheDestinationEndsAVmThatCannotStay) {
  ASSERT_TRUE(run_until([&] { return !runs_at_source_; }));
  ASSERT_EQ(destination_->stage(), kCopying);
  source_->handle_vmm_gone(now_);
  cut_off_for(1000h);
  restart_destination();
  expect_ending(kCompleted);
}

TEST_F(Handover, ALoadThatFailsIsTriedAgainForAVmThatCannotStay) {
  ASSERT_TRUE(run_until([&] { return destination_->next_task() == Task::kLoad; }));
  source_->handle_vmm_gone(now_);
  destination_->handle_loaded(fail("too many open files"), now_);
  EXPECT_FALSE(run_until([&] { return destination_->stage() != kCopying; }));
  EXPECT_THAT(destination_->summary(now_).waiting_for, HasSubstr("too many open files"));
  now_ += 1s;
  expect_ending(kCompleted);
}

// One would fail unheard, and use the operator's next word up.
TEST_F(Handover, ASourceThatIsLeavingItsSecondAttemptBeginsNoThird) {
  ASSERT_TRUE(run_until([&] { return destination_->next_task() == Task::kLoad; }));
  source_->handle_vmm_gone(now_);
  auto hear = [&](Stage stage, uint64_t attempt) {
    return source_->handle_frame(kUrgentLane, wire::Status{.stage = stage, .attempt = {attempt}},
                                 now_, {});
  };
  ASSERT_TRUE(hear(kFailed, 7));
  restart_source();
  source_->handle_kept_state(1);
  source_->handle_vmm_gone(now_);
  ASSERT_TRUE(source_->retry(now_));
  EXPECT_TRUE(source_->hello(kUrgentLane, "vm", now_).may_begin);
  ASSERT_TRUE(hear(kCopying, 9));
  ASSERT_TRUE(hear(kFailed, 9));
  ASSERT_EQ(source_->next_task(), Task::kBeginAgain);
  EXPECT_FALSE(source_->hello(kUrgentLane, "vm", now_).may_begin);
}

TEST_F(Handover, ARetryThatFailsSaysWhyThoughAnotherLaneIsClosedLater) {
  ASSERT_TRUE(run_until([&] { return destination_->next_task() == Task::kLoad; }));
  source_->handle_vmm_gone(now_);
  ASSERT_TRUE(source_->handle_frame(kUrgentLane, wire::Status{kFailed, {7}}, now_));
  restart_source();
  ASSERT_TRUE(source_->retry(now_));
  wire::Status failure{kFailed, {9}, std::string_view("no VMM is waiting")};
  source_->handle_lane_down(kUrgentLane, source_->handle_frame(kUrgentLane, failure, now_).error(),
                            now_);
  source_->handle_lane_down(kBulkLane, fail("the connection was closed").error(), now_);
  EXPECT_THAT(source_->summary(now_).waiting_for, HasSubstr("(no VMM is waiting)"));
}

TEST_F(Handover, ALoadThatFailsLeavesAVmThatCanStayAtTheSource) {
  ASSERT_TRUE(run_until([&] { return destination_->next_task() == Task::kLoad; }));
  destination_->handle_loaded(fail("no such device"), now_);
  expect_ending(kFailed);
  EXPECT_THAT(source_->summary(now_).record.reason.view(), HasSubstr("no such device"));
}

TEST_F(Handover, ACancelOfAFailedMigrationIsRefused) {
  ASSERT_TRUE(run_until([&] { return !runs_at_source_; }));
  destination_->handle_vmm_gone(now_);
  ASSERT_TRUE(run_to_end());
  EXPECT_THAT(source_->cancel(now_).error().message, HasSubstr("already failed"));
  EXPECT_THAT(destination_->cancel(now_).error().message, HasSubstr("already failed"));
}

TEST_F(Handover, AnAbandonedDestinationLetsASourceThatReturnsRunTheVm) {
  run_to_handover();
  EXPECT_THAT(destination_->abandon(now_).error().message, HasSubstr("can be reached"));
  cut_off_for(1s);
  EXPECT_THAT(destination_->abandon(now_).error().message, HasSubstr("try again in 4"));
  now_ += 4s;
  EXPECT_TRUE(destination_->abandon(now_));
  restart_destination();
  expect_ending(kFailed);
}

TEST_F(Handover, AResumeThatFailsAtTheDestinationIsTriedAgain) {
  ASSERT_TRUE(run_until([&] { return destination_->next_task() == Task::kResume; }));
  destination_->handle_resumed(fail("the disk is locked"), now_);
  EXPECT_FALSE(run_until([&] { return runs_at_destination_; }));
  EXPECT_THAT(destination_->summary(now_).waiting_for, HasSubstr("the disk is locked"));
  EXPECT_EQ(source_->stage(), kHandedOver);
  now_ = destination_->handle_time(now_);
  expect_ending(kCompleted);
}

TEST_F(Handover, AVmThatFailsToResumeCanBeAbandoned) {
  ASSERT_TRUE(run_until([&] { return destination_->next_task() == Task::kResume; }));
  destination_->handle_resumed(fail("the disk is gone"), now_);
  EXPECT_TRUE(destination_->abandon(now_));
  ASSERT_TRUE(run_to_end());
  EXPECT_EQ(source_->stage(), kLost);
}

TEST_F(Handover, ARestartedSourceNeedsNoVmmForAStateThatIsLoaded) {
  run_until_all_is_there();
  restart_source();
  ASSERT_TRUE(source_->handle_frame(kUrgentLane, wire::Status{kPaused, {7}}, now_));
  source_->handle_vmm_gone(now_);
  now_ += Settings{}.max_blackout;
  expect_ending(kCompleted);
}

class TakeOver : public Handover {
 protected:
  std::string refusal() { return destination_->take_over(now_).error().message; }
};

TEST_F(TakeOver, WaitsUntilTheSourceHasLongBeenSilent) {
  run_until_all_is_there();
  EXPECT_THAT(refusal(), HasSubstr("answers"));
  cut_off_for(Settings{}.peer_timeout - 1s);
  EXPECT_THAT(refusal(), HasSubstr("try again in 1"));
  now_ += 1000h;
  destination_->handle_time(now_);
  EXPECT_EQ(destination_->next_task(), Task::kNone);
  EXPECT_TRUE(destination_->take_over(now_));
  EXPECT_EQ(destination_->next_task(), Task::kResume);
}

TEST_F(TakeOver, NeedsTheStateAndAllMemory) {
  ASSERT_TRUE(run_until([&] { return !runs_at_source_; }));
  EXPECT_THAT(refusal(), HasSubstr("state"));
  ASSERT_TRUE(run_until([&] { return destination_->stage() == kPaused; }));
  cut_off_for(1h);
  EXPECT_THAT(refusal(), HasSubstr("memory is missing"));
}

TEST_F(TakeOver, IsRefusedOnceTheSourceMayHaveHeardACancel) {
  run_until_all_is_there();
  EXPECT_FALSE(destination_->cancel(now_));
  destination_->poll_lane(kUrgentLane, now_);
  restart_destination();
  cut_off_for(1h);
  EXPECT_THAT(refusal(), HasSubstr("asked to cancel"));
}

TEST_F(TakeOver, IsAllowedAfterACancelThatNeverLeft) {
  run_until_all_is_there();
  cut_off_for(1h);
  EXPECT_FALSE(destination_->cancel(now_));
  EXPECT_TRUE(destination_->take_over(now_));
}

TEST_F(TakeOver, IsRefusedAfterTheSourcesCancel) {
  run_until_all_is_there();
  EXPECT_TRUE(source_->cancel(now_));
  expect_ending(kCancelled);
  cut_off_for(1h);
  EXPECT_THAT(refusal(), HasSubstr("ended"));
}

TEST_F(TakeOver, ASourceThatReturnsStillPausedLetsGo) {
  run_until_all_is_there();
  source_->handle_vmm_gone(now_);
  cut_off_for(1h);
  EXPECT_TRUE(destination_->take_over(now_));
  restart_destination();
  expect_ending(kCompleted);
  EXPECT_THAT(source_->summary(now_).record.reason.view(), HasSubstr("taken over"));
}

TEST_F(TakeOver, SavesAVmThatTheSourceHasLost) {
  run_until_all_is_there();
  source_->handle_memory_lost(now_);
  EXPECT_FALSE(run_until([&] { return destination_->stage() != kPaused; }));
  EXPECT_THAT(destination_->summary(now_).waiting_for, HasSubstr("take-over"));
  EXPECT_TRUE(destination_->take_over(now_));
  EXPECT_TRUE(run_until([&] { return destination_->stage() == kCompleted; }));
}

TEST_F(TakeOver, ThatIsRefusedEndsOnTheSourcesWordOnceNoResumeIsUnderWay) {
  destination_ledger_.ledger.resume_note() = ResumeNote::kNotBegun;
  run_until_all_is_there();
  cut_off_for(1h);
  ASSERT_TRUE(destination_->take_over(now_));
  restart_destination();
  receive(kUrgentLane,
          wire::Status{.stage = kCancelled, .attempt = {7}, .would_begin_again = true});
  destination_->handle_resumed(fail("it would run twice"), now_);
  now_ = destination_->handle_time(now_);
  destination_->handle_time(now_);
  ASSERT_EQ(destination_->next_task(), Task::kResume);
  receive(kUrgentLane, wire::Status{kCancelled, {7}});
  EXPECT_EQ(destination_->stage(), kHandedOver);
  destination_->handle_resumed(fail("it would run twice"), now_);
  EXPECT_EQ(destination_->stage(), kCancelled);
}

class TakeBack : public Handover {
 protected:
  void SetUp() override {
    source_ledger_.ledger.resume_note() = ResumeNote::kNotBegun;
    run_to_handover();
    for (LaneId lane : {kUrgentLane, kBulkLane}) source_->handle_lane_down(lane, {}, now_);
    now_ += 1h;
    ASSERT_TRUE(source_->take_back(now_));
  }

  void refuse_every_resume() {
    for (; source_->next_task() == Task::kResume; source_->handle_time(now_ += 1s))
      source_->handle_resumed(fail("it would run twice"), now_);
  }
};

TEST_F(TakeBack, KeepsTheLanesDownUntilTheVmmHasRefused) {
  restart_source();
  EXPECT_FALSE(source_->handle_frame(kUrgentLane, wire::Status{kHandedOver, {7}}, now_));
  EXPECT_FALSE(source_->abandon(now_ + 1h));
  refuse_every_resume();
  EXPECT_THAT(source_->summary(now_).waiting_for, HasSubstr("would run twice"));
  restart_source();
  expect_ending(kCompleted);
}

TEST_F(TakeBack, IsCalledOffIfTheVmmDiesFirst) {
  source_->handle_vmm_gone(now_);
  restart_destination();
  expect_ending(kCompleted);
}

TEST_F(TakeBack, StandsOnceTheResumeHasBegunThoughThatFails) {
  source_ledger_.ledger.resume_note() = ResumeNote::kBegun;
  refuse_every_resume();
  EXPECT_EQ(source_->stage(), kFailed);
}

TEST_F(TakeBack, StandsIfTheVmmsUserStartsTheVmAfterARefusal) {
  refuse_every_resume();
  Instant next_look = source_->handle_time(now_);
  ASSERT_LT(next_look, now_ + 1s);
  source_ledger_.ledger.resume_note() = ResumeNote::kBegun;
  source_->handle_time(next_look);
  EXPECT_EQ(source_->stage(), kFailed);
}

TEST_F(Handover, IsNotGivenUpWhileTheDestinationAnswersTheCallsOfAnotherVm) {
  TestLedger queued_ledger{{.id = {2}}, shapes_};
  TestLedger elsewhere_ledger{{.id = {3}, .peer = std::string_view("elsewhere")}, shapes_};
  Source queued(queued_ledger.ledger, link_, Settings{}, now_);
  Source elsewhere(elsewhere_ledger.ledger, link_, Settings{}, now_);
  now_ += 10s;
  ASSERT_TRUE(run_to_end());

  for (Source* source : {&queued, &elsewhere}) source->handle_time(now_ + 14s);
  EXPECT_EQ(queued.stage(), kPreparing);
  EXPECT_EQ(elsewhere.stage(), kFailed);
  queued.handle_time(now_ + 15s);
  EXPECT_EQ(queued.stage(), kFailed);
}

TEST_F(Handover, ALargeStateIsSentOnceThoughAnotherLaneKeepsBreaking) {
  load_while_resetting({&bulk_});
  expect_ending(kCompleted);
  EXPECT_LT(source_->summary(now_).transferred_bytes, kMaxStateBytes + 5 * kMiB);
}

TEST_F(Handover, ALargeStateArrivesThoughAllLanesKeepBreaking) {
  load_while_resetting({&urgent_, &bulk_});
  expect_ending(kCompleted);
}

TEST_F(Handover, NoTimeoutOrRestartUndoesIt) {
  run_to_handover();
  restart_source();
  restart_destination();
  destination_->handle_lane_down(kUrgentLane, now_);
  destination_->handle_lane_down(kBulkLane, now_);
  now_ += 1000h;
  source_->handle_time(now_);
  destination_->handle_time(now_);
  restart_destination();
  expect_ending(kCompleted);
}

TEST_F(Handover, ARestartInPostcopyIsNotTakenForTheResume) {
  ASSERT_TRUE(run_until([&] { return destination_->summary(now_).resumed != kNever; }));
  ASSERT_NE(source_->summary(now_).resumed, kNever);
  ASSERT_EQ(destination_->stage(), kHandedOver);
  restart_source();
  restart_destination();
  expect_ending(kCompleted);
  EXPECT_EQ(source_->summary(now_).resumed, kNever);
  EXPECT_EQ(destination_->summary(now_).resumed, kNever);
}

TEST_F(Handover, ATimeoutBeforeItResumesTheVmAtTheSource) {
  ASSERT_TRUE(run_until([&] { return source_->stage() == kPausing; }));
  urgent_.delivers = bulk_.delivers = false;
  ASSERT_TRUE(run_until([&] { return !runs_at_source_; }));
  now_ += Settings{}.pause_timeout;
  EXPECT_TRUE(run_until([&] { return runs_at_source_; }));
  urgent_.delivers = bulk_.delivers = true;
  expect_ending(kFailed);
}

TEST_F(Handover, TheVmIsNotPausedForADestinationThatWouldStillTimeOut) {
  urgent_.delivers = bulk_.delivers = false;
  EXPECT_FALSE(run_until([&] { return !runs_at_source_; }));
  urgent_.delivers = bulk_.delivers = true;
  expect_ending(kCompleted);
}

TEST_F(Handover, OnlyOurAttemptCanGiveTheVmBack) {
  run_to_handover();
  EXPECT_FALSE(source_->handle_frame(kUrgentLane, wire::Status{kFailed, {8}}, now_));
  expect_ending(kCompleted);
}

TEST_F(Handover, ALostDestinationMayHaveRunTheVmUnheard) {
  run_to_handover();
  EXPECT_TRUE(source_->handle_frame(kUrgentLane, wire::Status{kLost, {7}}, now_));
  EXPECT_EQ(source_->stage(), kLost);
  EXPECT_NE(source_->next_task(), Task::kResume);
}

TEST_F(Handover, AVmThatHasRunAtTheDestinationIsLostWithItsVmm) {
  ASSERT_TRUE(run_until([&] { return runs_at_destination_; }));
  destination_->handle_vmm_gone(now_);
  expect_ending(kLost);
}

TEST_F(Handover, TheSourcesVmmIsNotNeededOnceItsStateIsSaved) {
  ASSERT_TRUE(run_until([&] { return !runs_at_source_; }));
  source_->handle_vmm_gone(now_);
  expect_ending(kCompleted);
}

TEST_F(Handover, AForgedSealPlacesNothingBeforeMemoryIsReady) {
  destination_ledger_.ledger.seals().set(PageIndex{0}, true);
  EXPECT_FALSE(destination_->handle_fault({0}, now_));
}

}  // namespace
}  // namespace pageferry
