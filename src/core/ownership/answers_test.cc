#include "core/ownership/answers.h"

#include "core/ownership/testing.h"

namespace pageferry::ownership {
namespace {

using enum Conclusion::Kind;
using wire::Refusal;

Answer at(Stage stage) { return {.status = wire::Status{.stage = stage}}; }
Answer refusing(Refusal refusal) { return {.rejection = {.refusal = refusal}}; }

TEST(Answers, NoAttemptIsMadeElsewhereIfAHostHasTheVmOrMayHaveRunIt) {
  for (const Answer& fine : {Answer(), at(Stage::kCopying), at(Stage::kFailed),
                             refusing(Refusal::kNoRecord), refusing(Refusal::kNoRecordYet)})
    EXPECT_TRUE(check_has_no_vm("b", fine, {}));
  for (const Answer& bad :
       {at(Stage::kPaused), at(Stage::kHandedOver), at(Stage::kCompleted), at(Stage::kLost),
        refusing(Refusal::kHasRunSince), refusing(Refusal::kJustRestarted)})
    EXPECT_FALSE(check_has_no_vm("b", bad, {}));
}

TEST(Answers, AHostThatWasLeftUnheardHasToRuleOutACopy) {
  EXPECT_TRUE(check_has_no_vm("b", at(Stage::kFailed), kFirst));
  EXPECT_TRUE(check_has_no_vm("b", refusing(Refusal::kNoRecord), kFirst));
  EXPECT_TRUE(check_has_no_vm("b", {.status = wire::Status{.lacks_state = true}}, kFirst));
  for (const Answer& vague : {Answer(), at(Stage::kCopying), refusing(Refusal::kNoRecordYet)})
    EXPECT_FALSE(check_has_no_vm("b", vague, kFirst));
}

TEST(Answers, ADestinationsWordShowsOnlyThatTheVmHasArrived) {
  const Move open = paused(Role::kSource);
  EXPECT_EQ(work_out_ending(open, {}).kind, kAskAgain);
  EXPECT_EQ(work_out_ending(open, {.told = Stage::kCompleted}).kind, kArrived);
  EXPECT_EQ(work_out_ending(open, {.told = Stage::kFailed}).kind, kNeverKnown);
  EXPECT_EQ(work_out_ending(open, {.vmm_has_moved_on = true, .told = Stage::kFailed}).kind,
            kAskAgain);
  EXPECT_EQ(work_out_ending(ended(open, Outcome::kUnknown), {.told = Stage::kCompleted}).kind,
            kNeverKnown);
}

TEST(Answers, ANoteOrALaterMoveOfTheSameVmmShowsThatItHasStayed) {
  const Move open = paused(Role::kSource);
  Move noted = ended(open, Outcome::kCancelled), next = later(Role::kSource);
  EXPECT_TRUE(work_out_ending(open, {.noted = noted}).was_cancelled);
  noted.still_paused = true;
  EXPECT_EQ(work_out_ending(open, {.noted = noted, .history = {next}}).kind, kAskAgain);
  next.vmm = kOwnVmm;
  Conclusion stayed = work_out_ending(open, {.history = {next}});
  EXPECT_TRUE(stayed.kind == kStayed && !stayed.was_cancelled);
  next.follows_cancelled = kId;
  EXPECT_TRUE(work_out_ending(open, {.history = {next}}).was_cancelled);
}

}  // namespace
}  // namespace pageferry::ownership
