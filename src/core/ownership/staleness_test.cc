#include "core/ownership/staleness.h"

#include "core/ownership/testing.h"

namespace pageferry::ownership {
namespace {

using enum Role;
using State = AttachedVmm::State;

Move booted(Move move) {
  move.vm_started_since_pause = true;
  return move;
}

TEST(Staleness, EachStoreAloneCanShowThatTheVmHasRunSince) {
  const Move copy = paused(kSource);
  EXPECT_FALSE(has_run_since(copy, {.saved = copy, .under_way = {copy}, .history = {copy}}));
  EXPECT_TRUE(has_run_since(booted(copy), {}));
  EXPECT_TRUE(has_run_since(copy, {.saved = booted(copy)}));
  EXPECT_TRUE(has_run_since(copy, {.boot_is_noted = true}));
  EXPECT_TRUE(has_run_since(copy, {.vmms = {{kOtherVmm, State::kRunning}}}));
  EXPECT_TRUE(has_run_since(copy, {.under_way = {later(kSource)}}));
  EXPECT_TRUE(has_run_since(copy, {.under_way = {later(kDestination, Phase::kPostcopy)}}));
  EXPECT_TRUE(has_run_since(copy, {.history = {ended(later(kDestination), Outcome::kCompleted)}}));
}

TEST(Staleness, ButNotItsOwnVmmNorOneThatLeavesNorAnEarlierMove) {
  Move copy = paused(kSource), earlier = later(kSource);
  earlier.place = {9, 0};
  EXPECT_FALSE(has_run_since(
      copy,
      {.vmms = {{kOwnVmm, State::kRunning}, {kOtherVmm, State::kLeaving}}, .history = {earlier}}));
  copy.is_managed = true;
  EXPECT_FALSE(has_run_since(copy, {.boot_is_noted = true}));
}

TEST(Staleness, NorAMoveThatIsKnownToBeOfAnotherVm) {
  Move copy = paused(kSource), other = later(kSource);
  copy.vmm_ticket = {1};
  for (uint64_t ticket : {0, 1, 2}) {
    other.vmm_ticket = {ticket};
    EXPECT_EQ(has_run_since(copy, {.history = {other}}), ticket != 2);
  }
}

TEST(Staleness, OnlyAnEndingThatLeavesNoDoubtRemovesTheRecordOfADeparture) {
  const Instant once(1s);
  EXPECT_TRUE(has_kept_vm_here({.stage = Stage::kCancelled, .paused = once}));
  EXPECT_TRUE(has_kept_vm_here({.stage = Stage::kLost}));
  EXPECT_FALSE(has_kept_vm_here({.stage = Stage::kLost, .paused = once}));
  EXPECT_FALSE(has_kept_vm_here({.stage = Stage::kCopying}));
  EXPECT_FALSE(has_kept_vm_here(attempt_at(Stage::kFailed)));
}

TEST(Staleness, ADestinationHasTheVmFromTheHandoverUnlessItIsLost) {
  EXPECT_TRUE(has_taken_vm_in(attempt_at(Stage::kHandedOver)));
  EXPECT_FALSE(has_taken_vm_in(attempt_at(Stage::kPaused)));
  EXPECT_FALSE(has_taken_vm_in(attempt_at(Stage::kLost)));
}

TEST(Staleness, AMoveThatHasOnlyBegunHereRefusesAnOrderAndEndsNoCopy) {
  Move arriving = later(kDestination);
  EXPECT_TRUE(check_may_revive(paused(kSource), {.history = {arriving}}, {}));
  arriving.vmm = kOtherVmm;
  EXPECT_FALSE(check_may_revive(paused(kSource), {.history = {arriving}}, {}));
  EXPECT_FALSE(has_run_since(paused(kSource), {.history = {arriving}}));
}

TEST(Staleness, AManagerKnowsBetterThanAName) {
  const Evidence namesake{.vmms = {{kOtherVmm, State::kRunning}}};
  EXPECT_FALSE(check_may_revive(paused(kSource), namesake, {}));
  EXPECT_TRUE(check_may_revive(paused(kSource), namesake, {.runs_another_vm = true}));
  EXPECT_FALSE(check_may_revive(paused(kSource), {}, {.has_booted_it = true}));
}

TEST(Staleness, NoCopyIsTakenOverAfterABootOrALaterMove) {
  const Move copy = paused(kDestination);
  EXPECT_TRUE(check_may_take_over(copy, Stage::kPaused,
                                  {.saved = copy, .vmms = {{kOwnVmm}}, .listed = {copy}}));
  EXPECT_FALSE(check_may_take_over(copy, Stage::kPaused, {.saved = booted(copy)}));
  EXPECT_FALSE(check_may_take_over(copy, Stage::kPaused, {.boot_is_noted = true}));
  EXPECT_FALSE(check_may_take_over(copy, Stage::kPaused, {.vmms = {{kOtherVmm, State::kLeaving}}}));
  EXPECT_FALSE(check_may_take_over(copy, Stage::kPaused, {.listed = {later(kDestination)}}));
}

TEST(Staleness, WhateverPhaseItIsShownIn) {
  Move copy = paused(kDestination);
  copy.phase = Phase::kPostcopy;
  EXPECT_FALSE(check_may_take_over(copy, Stage::kPaused, {.boot_is_noted = true}));
  EXPECT_FALSE(check_may_take_over(copy, Stage::kCopying, {.boot_is_noted = true}));
}

TEST(Staleness, NorAfterAnotherAttemptThatIsNotKnownToHaveFailed) {
  Move copy = paused(kDestination);
  const Move open = paused(kDestination, kSecond);
  EXPECT_FALSE(check_may_take_over(copy, Stage::kPaused, {.saved = open}));
  EXPECT_FALSE(check_may_take_over(copy, Stage::kPaused, {.saved = copy, .last_attempt = kSecond}));
  EXPECT_TRUE(
      check_may_take_over(copy, Stage::kPaused, {.saved = kept(kSecond), .last_attempt = kSecond}));
  copy.followed = kSecond;
  EXPECT_TRUE(check_may_take_over(copy, Stage::kPaused, {.saved = open, .last_attempt = kFirst}));
}

TEST(Staleness, AVmThatWasLeftPausedIsResumedOnlyInItsOwnVmmAndBeforeAnyLaterMove) {
  Move left = ended(paused(kSource), Outcome::kCancelled);
  left.still_paused = true;
  const Move moves[] = {left, later(kSource)};
  EXPECT_EQ(find_left_paused(kOwnVmm, std::span(moves).first(1)), &moves[0]);
  EXPECT_EQ(find_left_paused(kOtherVmm, std::span(moves).first(1)), nullptr);
  EXPECT_EQ(find_left_paused(kOwnVmm, moves), nullptr);
  EXPECT_TRUE(may_resume_again(left, kOwnVmm, {}));
  EXPECT_FALSE(may_resume_again(left, kOtherVmm, {}));
  EXPECT_FALSE(may_resume_again(left, kOwnVmm, moves));
  left.runs_twice = true;
  EXPECT_FALSE(may_resume_again(left, kOwnVmm, {}));
}

TEST(Staleness, ABootCountsAgainstAnyCopyThatMayStillRun) {
  const Move open = paused(kDestination);
  EXPECT_TRUE(is_outdated_by_boot(open, kOtherVmm, {}));
  EXPECT_TRUE(is_outdated_by_boot(kept(), kOtherVmm, {}));
  EXPECT_TRUE(is_outdated_by_boot(ended(open, Outcome::kUnknown), kOtherVmm, {}));
  EXPECT_FALSE(is_outdated_by_boot(ended(open, Outcome::kFailed), kOtherVmm, {}));
  EXPECT_FALSE(is_outdated_by_boot(ended(paused(kSource), Outcome::kUnknown), kOtherVmm, {}));
  EXPECT_FALSE(is_outdated_by_boot(open, kOwnVmm, {}));
  const Record in_precopy[] = {attempt_at(Stage::kCopying)};
  EXPECT_FALSE(is_outdated_by_boot(open, kOtherVmm, in_precopy));
  EXPECT_TRUE(is_outdated_by_boot(kept(), kOtherVmm, in_precopy));
}

}  // namespace
}  // namespace pageferry::ownership
