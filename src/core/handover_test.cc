#include "core/test_pair.h"

namespace pageferry {
namespace {

using enum Stage;

class Handover : public TestPair {
 protected:
  // The source has given the VM up, and the destination is yet to hear so.
  void run_to_handover() {
    ASSERT_TRUE(run_until([&] { return source_->stage() == kHandedOver; }));
    ASSERT_EQ(destination_->stage(), kPaused);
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
  EXPECT_THAT(source_->cancel(now_).error().message, testing::HasSubstr("handed over"));
  ASSERT_TRUE(run_until([&] { return destination_->stage() == kHandedOver; }));
  EXPECT_THAT(destination_->cancel(now_).error().message, testing::HasSubstr("handed over"));
  expect_ending(kCompleted);
}

TEST_F(Handover, ACancelThatCrossesItGivesTheVmBack) {
  run_to_handover();
  EXPECT_TRUE(destination_->cancel(now_));
  expect_ending(kCancelled);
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
  urgent_.delivers = bulk_.delivers = false;
  ASSERT_TRUE(run_until([&] { return !runs_at_source_; }));
  now_ += Settings{}.pause_timeout;
  EXPECT_TRUE(run_until([&] { return runs_at_source_; }));
  urgent_.delivers = bulk_.delivers = true;
  expect_ending(kFailed);
}

TEST_F(Handover, OnlyOurBerthCanGiveTheVmBack) {
  run_to_handover();
  EXPECT_FALSE(source_->handle_frame(kUrgentLane, wire::Status{kFailed, {8}}, now_));
  expect_ending(kCompleted);
}

TEST_F(Handover, ALostDestinationMayHaveRunTheVmUnheard) {
  run_to_handover();
  EXPECT_TRUE(source_->handle_frame(kUrgentLane, wire::Status{kLost, {7}}, now_));
  EXPECT_EQ(source_->stage(), kLost);
  EXPECT_NE(source_->next_chore(), Chore::kResume);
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
  destination_ledger_.ledger.seal({0});
  EXPECT_FALSE(destination_->handle_fault({0}, now_));
}

}  // namespace
}  // namespace pageferry
