// The two sides' stages by themselves, with no memory to move. core/migration has the tests of both
// together.

#include "core/handover/destination_handover.h"
#include "core/handover/source_handover.h"
#include "core/testing.h"

namespace pageferry {
namespace {

using enum Stage;

constexpr AttemptId kAttempt{7};
constexpr Arrival kAllHere{.source_has_paused = true, .has_state = true};

template <typename Handover, Role kRole>
struct Side {
  explicit Side(Stage stage)
      : test({.role = kRole, .attempt = kAttempt, .stage = stage, .paused = kStart},
             {{2 * kMiB, 2 * kMiB}}) {}

  TestLedger test;
  Settings settings;
  Wakeups wakeups;
  int endings = 0;
  Handover handover{test.ledger, settings, wakeups, [this] { ++endings; }};
};
using SourceSide = Side<SourceHandover, Role::kSource>;
using DestinationSide = Side<DestinationHandover, Role::kDestination>;

TEST(Stages, ASourceThatStaysResumesFirstAndTellsItsVmmAfterTheDisk) {
  SourceSide source(kPaused);
  ASSERT_TRUE(source.handover.cancel(kStart));
  EXPECT_EQ(source.endings, 1);
  EXPECT_EQ(source.handover.next_task(), Task::kResume);
  source.handover.handle_resumed({}, kStart);
  for (Task task : {Task::kRelease, Task::kRecordEnding, Task::kTellVmm}) {
    EXPECT_FALSE(source.handover.is_cleaned_up());
    ASSERT_EQ(source.handover.next_task(), task);
    source.handover.handle_done(task);
  }
  EXPECT_TRUE(source.handover.is_cleaned_up());
}

TEST(Stages, AVmThatIsShutDownAfterAResumeThatNoAgentHeardIsNotLost) {
  for (ResumeNote note : {ResumeNote::kBegun, ResumeNote::kUnknown}) {
    SourceSide source(kPaused);
    source.handover.handle_paused(1, kStart);
    ASSERT_TRUE(source.handover.cancel(kStart));
    source.test.ledger.resume_note() = note;
    source.test.ledger.note_shutdown();
    source.handover.handle_vmm_gone(kStart);
    EXPECT_EQ(source.test.ledger.marks().resumption,
              note == ResumeNote::kBegun ? Resumption::kShutDown : Resumption::kVmmGone);
  }
}

TEST(Stages, AResumeThatIsSlowToFailIsTriedFor30Seconds) {
  SourceSide source(kPaused);
  ASSERT_TRUE(source.handover.cancel(kStart));
  source.test.ledger.mark_given_back();
  Instant now = kStart;
  for (; source.handover.next_task() == Task::kResume; source.handover.handle_time(now += 250ms))
    source.handover.handle_resumed(fail("another VMM has the lock"), now += 400ms);
  EXPECT_GT(now - kStart, 30s);
  EXPECT_LT(now - kStart, 32s);
}

TEST(Stages, ADestinationTellsAnEndingOnlyOnceItIsOnTheDisk) {
  DestinationSide destination(kCopying);
  destination.handover.give_up("why", kStart);
  for (Task task : {Task::kRelease, Task::kRecordEnding, Task::kTellVmm}) {
    EXPECT_FALSE(has_ended(destination.handover.take_status(kStart).stage));
    ASSERT_EQ(destination.handover.next_task({}), task);
    destination.handover.handle_done(task);
  }
  EXPECT_EQ(destination.handover.take_status(kStart).stage, kFailed);
}

TEST(Stages, NothingButTheDestinationsPromiseGivesAVmBack) {
  SourceSide source(kHandedOver);
  EXPECT_EQ(source.handover.give_up_at(kStart, 0s), kNever);
  source.handover.give_up("why", kStart);
  EXPECT_FALSE(source.handover.cancel(kStart));
  EXPECT_EQ(source.handover.stage(), kHandedOver);
  source.handover.handle_status({kFailed, kAttempt}, kStart);
  EXPECT_EQ(source.handover.next_task(), Task::kResume);
}

TEST(Stages, ADestinationThatOwnsTheVmNeverPromisesItBack) {
  DestinationSide destination(kPaused);
  ASSERT_TRUE(destination.handover.handle_status({kHandedOver}, kAllHere, kStart));
  EXPECT_FALSE(destination.handover.handle_status({kCancelled}, kAllHere, kStart));
  destination.handover.give_up("why", kStart);
  EXPECT_EQ(destination.handover.stage(), kLost);
}

TEST(Stages, OnlyOneCopyOfAVmLivesOnAfterAnyEnding) {
  for (Stage ending : {kCompleted, kCancelled, kFailed, kLost}) {
    int living = (fate_of(Role::kSource, ending) == Fate::kStayed ? 1 : 0) +
                 (fate_of(Role::kDestination, ending) == Fate::kArrived ? 1 : 0);
    EXPECT_EQ(living, ending == kLost ? 0 : 1);
    EXPECT_FALSE(runs_twice(ending, ending));
  }
  EXPECT_TRUE(runs_twice(kFailed, kCompleted));
}

TEST(Stages, OnlyADestinationThatMayStillWaitIsOwedAFarewell) {
  EXPECT_TRUE(owes_farewell({.stage = kFailed, .paused = kStart}));
  EXPECT_FALSE(owes_farewell({.stage = kFailed}));
  EXPECT_FALSE(owes_farewell({.stage = kCompleted, .paused = kStart}));
  EXPECT_FALSE(owes_farewell({.role = Role::kDestination, .stage = kFailed, .paused = kStart}));
}

}  // namespace
}  // namespace pageferry
