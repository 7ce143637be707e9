#include "core/ownership/routing.h"

#include "core/ownership/testing.h"

namespace pageferry::ownership {
namespace {

using wire::Purpose;
using enum wire::Refusal;

const wire::Hello kLane{.id = kId, .attempt = kFirst};
const wire::Hello kRetry{.id = kId, .may_begin = true, .after = kFirst};
const wire::Hello kQuery{.id = kId, .after = AttemptId{}, .purpose = Purpose::kQuery};
const wire::Hello kFarewell{.id = kId, .attempt = kFirst, .purpose = Purpose::kFarewell};
const Evidence kBooted{.vmms = {{kOtherVmm, AttachedVmm::State::kRunning}}};

std::optional<wire::Refusal> refusal_of(const wire::Hello& hello, const CallEvidence& evidence,
                                        bool is_welcome = true) {
  Verdict verdict = route(hello, "a", is_welcome, evidence);
  const auto* rejection = std::get_if<wire::Reject>(&verdict);
  return rejection != nullptr ? std::optional(rejection->refusal) : std::nullopt;
}

wire::Status answer_to(const wire::Hello& hello, const CallEvidence& evidence) {
  return std::get<wire::Status>(route(hello, "a", true, evidence));
}

TEST(Routing, OnlyTheLanesOfAFirstAttemptAreRoutine) {
  const CallEvidence copying{.under_way = {{attempt_at(Stage::kCopying)}}};
  EXPECT_TRUE(is_routine(kLane, "a", copying));
  EXPECT_TRUE(is_routine({.id = kId, .may_begin = true}, "a", {}));
  EXPECT_FALSE(is_routine(kRetry, "a", copying));
  EXPECT_FALSE(is_routine(kLane, "a", {}));
  EXPECT_FALSE(is_routine(kLane, "a", {.saved = kept()}));
}

TEST(Routing, NoAttemptBeginsWhereTheVmHasBeenBootedOrMayHaveBeen) {
  EXPECT_TRUE(std::holds_alternative<BeginMigration>(route(kRetry, "a", true, {.saved = kept()})));
  EXPECT_EQ(refusal_of(kRetry, {.saved = kept(), .copy = kBooted}), kHasRunSince);
  EXPECT_EQ(refusal_of(kRetry, {.boot_was_shown = true}), kHasRunSince);
  EXPECT_EQ(refusal_of(kRetry, {.saved = ended(kept(), Outcome::kLost)}), kHasRunSince);
  EXPECT_EQ(refusal_of(kRetry, {.saved = kept(), .vmm_may_have_booted = true}), kJustRestarted);
}

TEST(Routing, NorDoesARetryJoinAnEarlierAttemptThatKnowsOfNoBoot) {
  CallEvidence evidence{.under_way = {{attempt_at(Stage::kCopying, kSecond)}},
                        .boot_was_shown = true};
  EXPECT_EQ(refusal_of(kRetry, evidence), kHasRunSince);
  evidence.under_way[0].followed = kFirst;
  EXPECT_TRUE(std::holds_alternative<JoinMigration>(route(kRetry, "a", true, evidence)));
}

TEST(Routing, AQueryIsToldOfABootWithOrWithoutARecord) {
  EXPECT_EQ(answer_to(kQuery, {.saved = kept()}).stage, Stage::kFailed);
  EXPECT_EQ(refusal_of(kQuery, {.saved = kept(), .copy = kBooted}), kHasRunSince);
  EXPECT_EQ(refusal_of(kQuery, {.saved = kept(), .vmm_may_have_booted = true}), kJustRestarted);
  EXPECT_EQ(refusal_of(kQuery, {}), kNoRecord);
  EXPECT_EQ(refusal_of(kQuery, {.vmm_may_have_booted = true}), kJustRestarted);
  EXPECT_EQ(refusal_of(kQuery, {.boot_was_shown = true}), kHasRunSince);
  EXPECT_EQ(refusal_of(kQuery, {.stages = {Stage::kHandedOver}}), kHasRunSince);
  EXPECT_EQ(refusal_of(kQuery, {.vmms = kBooted.vmms}), kHasRunSince);
  EXPECT_EQ(refusal_of(kQuery, {.vmms = kBooted.vmms}, /*is_welcome=*/false), kNoRecord);
}

TEST(Routing, ARefusalSaysIfTheSourceMustNotSimplyResume) {
  EXPECT_EQ(answer_to(kLane, {.saved = kept()}).remark, Remark::kNone);
  EXPECT_EQ(answer_to(kLane, {.saved = kept(), .copy = kBooted}).remark, Remark::kHasRunSince);
  EXPECT_EQ(refusal_of(kLane, {.saved = kept(), .vmm_may_have_booted = true}), kMayHearOfBoot);
}

TEST(Routing, AHostWithoutAnEndingSaysWhetherAVmmMayStillBringOne) {
  const Move open = paused(Role::kDestination);
  EXPECT_EQ(refusal_of(kLane, {.saved = open, .saved_vmm_may_attach = true}), kNoRecordYet);
  EXPECT_EQ(refusal_of(kLane, {.saved = open, .any_vmm_may_attach = true}), kNoRecord);
  EXPECT_EQ(refusal_of(kLane, {.any_vmm_may_attach = true}), kNoRecordYet);
  EXPECT_EQ(answer_to(kLane, {.arrival_was_shown = true}).stage, Stage::kCompleted);
}

TEST(Routing, AFarewellIsAnsweredOnlyOnceItIsOnTheDisk) {
  Move saved = kept();
  EXPECT_EQ(last_word_in(kFarewell, "a", saved), LastWord::kHeard);
  EXPECT_EQ(last_word_in(kFarewell, "a", kept(kSecond)), LastWord::kAbandoned);
  EXPECT_FALSE(last_word_in(kFarewell, "c", saved) || last_word_in(kLane, "a", saved));
  EXPECT_EQ(refusal_of(kFarewell, {.saved = saved}), kOther);
  saved.kept_in.reset();
  saved.source_has_ended = true;
  EXPECT_EQ(refusal_of(kFarewell, {.saved = saved, .is_being_saved = true}), kOther);
  EXPECT_EQ(answer_to(kFarewell, {.saved = saved}).stage, Stage::kFailed);
}

}  // namespace
}  // namespace pageferry::ownership
