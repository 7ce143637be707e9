#include "core/handover/admission.h"

#include "core/testing.h"

namespace pageferry {
namespace {

using namespace std::string_view_literals;
using enum Stage;
using enum Role;

constexpr MigrationId kId{1};
constexpr AttemptId kOurs{7}, kOther{8};

Record arriving(AttemptId attempt, Stage stage = kCopying) {
  return {.role = kDestination, .id = kId, .attempt = attempt, .peer = "a"sv, .stage = stage};
}
Past past(std::optional<Stage> ending, AttemptId attempt = kOurs, Role role = kDestination) {
  return {role, attempt, "a", ending};
}
const wire::Hello kFirstHello{.id = kId, .may_begin = true};
const wire::Hello kLaterHello{.id = kId, .attempt = kOurs};

template <typename Kind>
bool is(const Route& route) {
  return std::holds_alternative<Kind>(route);
}
bool is_told_to_retry(const Route& route) {
  return is<wire::Reject>(route) && !std::get<wire::Reject>(route).for_good;
}

TEST(Admission, AHelloJoinsOnlyItsOwnAttemptFromItsOwnPeer) {
  const Record both[] = {arriving(kOther), arriving(kOurs)};
  EXPECT_EQ(std::get<JoinMigration>(route_hello(kLaterHello, "a", both, {})).index, 1);
  EXPECT_EQ(std::get<JoinMigration>(route_hello(kFirstHello, "a", both, {})).index, 0);
  EXPECT_TRUE(is_told_to_retry(route_hello(kLaterHello, "a", std::span(both).first(1), {})));
  EXPECT_TRUE(is_told_to_retry(route_hello(kLaterHello, "c", both, {})));
  EXPECT_TRUE(is_told_to_retry(route_hello(kFirstHello, "c", both, {})));
}

TEST(Admission, AMigrationBeginsOnlyIfTheSourceAllowsItAndNothingKnowsItsId) {
  EXPECT_TRUE(is<BeginMigration>(route_hello(kFirstHello, "a", {}, {})));
  EXPECT_TRUE(is_told_to_retry(route_hello(kLaterHello, "a", {}, {})));
  EXPECT_TRUE(is_told_to_retry(route_hello(kFirstHello, "a", {}, past(std::nullopt))));
}

TEST(Admission, TheDiskSpeaksOnlyOfEndingsAndOnlyToWhomTheyConcern) {
  EXPECT_TRUE(is<TellEnding>(route_hello(kLaterHello, "a", {}, past(kFailed))));
  EXPECT_TRUE(is_told_to_retry(route_hello(kLaterHello, "a", {}, past(std::nullopt))));
  EXPECT_TRUE(is_told_to_retry(route_hello(kLaterHello, "a", {}, past(kFailed, kOther))));
  EXPECT_TRUE(is_told_to_retry(route_hello(kLaterHello, "a", {}, past(kFailed, kOurs, kSource))));
  EXPECT_TRUE(is_told_to_retry(route_hello(kLaterHello, "c", {}, past(kFailed))));
  const Record running[] = {arriving(kOurs)};
  EXPECT_TRUE(is<JoinMigration>(route_hello(kLaterHello, "a", running, past(kFailed))));
}

TEST(Admission, ARetryIsUsedUpOnlyByAnAttemptThatWasBegunForIt) {
  const wire::Hello retry{.id = kId, .may_begin = true, .after = kOther};
  auto route_after = [&](Stage ending, std::optional<AttemptId> followed) {
    Past known = past(ending);
    known.followed = followed;
    return route_hello(retry, "a", {}, known);
  };
  EXPECT_TRUE(is<BeginMigration>(route_after(kFailed, AttemptId{})));
  EXPECT_TRUE(is<BeginMigration>(route_after(kFailed, AttemptId{9})));
  EXPECT_TRUE(is<TellEnding>(route_after(kFailed, kOther)));
  EXPECT_TRUE(is<TellEnding>(route_after(kFailed, std::nullopt)));
  EXPECT_TRUE(is<TellEnding>(route_after(kLost, AttemptId{})));
  EXPECT_TRUE(is<TellEnding>(route_after(kCompleted, AttemptId{})));
}

TEST(Admission, AnotherVersionOrThisVeryHostIsRejectedForGood) {
  const Record leaving[] = {{.id = kId}};
  EXPECT_TRUE(std::get<wire::Reject>(route_hello(kFirstHello, "a", leaving, {})).for_good);
  wire::Hello older{.version = 1, .oldest_version = 1, .purpose = wire::Purpose::kDryRun};
  EXPECT_TRUE(std::get<wire::Reject>(route_hello(older, "a", {}, {})).for_good);
  EXPECT_TRUE(is<AnswerDryRun>(
      route_hello({.id = kId, .purpose = wire::Purpose::kDryRun}, "a", leaving, {})));
}

TEST(Admission, OneLedgerIsTakenUpOnce) {
  const Record running[] = {arriving(kOurs)};
  EXPECT_FALSE(reattach(arriving(kOurs), running, {}));
  EXPECT_EQ(reattach(arriving(kOther), running, {}).value(), std::nullopt);
}

TEST(Admission, ASourceThatKeptItsVmIsNotRevived) {
  Past kept = past(kCancelled, kOurs, kSource);
  EXPECT_FALSE(reattach({.id = kId, .stage = kPaused}, {}, kept));
  EXPECT_EQ(reattach({.id = kId, .stage = kCancelled}, {}, kept).value(), std::nullopt);
  EXPECT_TRUE(reattach({.id = kId, .stage = kHandedOver}, {}, past(kLost, kOurs, kSource)));
}

TEST(Admission, ALateVmmTakesOnAFailureOnlyIfItHasNotLoadedTheVm) {
  EXPECT_EQ(reattach(arriving(kOurs), {}, past(kFailed, kOther)).value(), kFailed);
  EXPECT_EQ(reattach(arriving(kOurs, kPaused), {}, past(kFailed, kOther)).value(), std::nullopt);
  EXPECT_EQ(reattach(arriving(kOurs), {}, past(kLost, kOther)).value(), std::nullopt);
}

TEST(Admission, ALateVmmIsDiscardedIfAnotherHasTakenTheVm) {
  EXPECT_EQ(reattach(arriving(kOurs), {}, past(kCompleted, kOther)).value(), kFailed);
  EXPECT_EQ(reattach(arriving(kOurs, kPaused), {}, past(kCompleted, kOther)).value(), kFailed);
  EXPECT_EQ(reattach(arriving(kOurs, kHandedOver), {}, past(kCompleted)).value(), std::nullopt);
}

TEST(Admission, OnlyAnAgentThatHasJustStartedHasTwins) {
  EXPECT_TRUE(makes_way_for_twin(true, kStart + 1s, kStart));
  EXPECT_FALSE(makes_way_for_twin(false, kStart + 1s, kStart));
  EXPECT_FALSE(makes_way_for_twin(true, kStart, kStart));
}

TEST(Admission, TheDiskKeepsAnArrivalAndTheFirstWordOnAnEnding) {
  EXPECT_TRUE(may_overwrite({}, past(std::nullopt)));
  EXPECT_TRUE(may_overwrite(past(std::nullopt), past(kFailed)));
  EXPECT_TRUE(may_overwrite(past(kFailed, kOther), past(kCompleted)));
  EXPECT_TRUE(may_overwrite(past(kLost), past(kCompleted)));
  EXPECT_FALSE(may_overwrite(past(kFailed), past(kFailed)));
  EXPECT_FALSE(may_overwrite(past(kCompleted), past(kFailed, kOther)));
}

}  // namespace
}  // namespace pageferry
