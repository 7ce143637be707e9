#include "core/ownership/domain_fate.h"

#include <gtest/gtest.h>

#include <vector>

namespace pageferry::ownership {
namespace {

using enum Outcome;
using enum Transfer::Carrier;

template <typename Enum>
std::vector<Enum> up_to(Enum last) {
  std::vector<Enum> all;
  for (int i = 0; i <= std::to_underlying(last); ++i) all.push_back(static_cast<Enum>(i));
  return all;
}

std::vector<Sighting> all_sightings() {
  std::vector<Sighting> all;
  for (std::optional<bool> is_here : {std::optional<bool>(), {false}, {true}})
    for (Vcpus vcpus : up_to(Vcpus::kStoppedSince))
      for (DomainState state : up_to(DomainState::kLeftInPostcopy))
        for (DomainJob job : up_to(DomainJob::kOther))
          for (bool restarted : {false, true})
            for (bool heard : {false, true})
              all.push_back({is_here, vcpus, state, job, restarted, heard});
  return all;
}

std::vector<std::optional<Transfer>> all_transfers() {
  std::vector<std::optional<Transfer>> all(1);
  for (Transfer::Carrier carrier : up_to(kQemu)) {
    for (bool had_blackout : {false, true}) {
      all.emplace_back(Transfer{carrier, kCancelled, true, had_blackout});
      for (Outcome outcome : up_to(kUnknown))
        all.emplace_back(Transfer{carrier, outcome, false, had_blackout});
    }
  }
  return all;
}

void for_all_evidence(auto check) {
  std::vector<std::optional<Order>> orders(1);
  for (Outcome verdict : {kNone, kCompleted, kFailed, kUnknown})
    for (bool was_never_offered : {false, true})
      orders.emplace_back(Order{verdict, was_never_offered});
  const auto transfers = all_transfers();
  for (const Sighting& now : all_sightings()) {
    for (const auto& transfer : transfers)
      for (const auto& order : orders) check(DomainEvidence{transfer, order, now});
    if (testing::Test::HasFailure()) return;
  }
}

bool stays(Outcome outcome) { return outcome == kFailed || outcome == kCancelled; }

TEST(DomainFate, QemusPostcopyIsUnknownIfItsOrderHasFailed) {
  auto outcome = [](bool in_postcopy, Outcome verdict) {
    const Transfer sent{
        .carrier = kQemu, .outcome = kCompleted, .used_qemus_postcopy = in_postcopy};
    return fate_of({.transfer = sent, .order = Order{verdict}}).outcome;
  };
  EXPECT_EQ(outcome(true, kUnknown), kUnknown);
  EXPECT_EQ(outcome(true, kCompleted), kCompleted);
  EXPECT_EQ(outcome(false, kUnknown), kCompleted);
}

TEST(DomainFate, IsCompletedOnlyOnTheDestinationsWord) {
  for_all_evidence([](const DomainEvidence& e) {
    if (fate_of(e).outcome != kCompleted) return;
    const Transfer told = e.transfer.value_or(Transfer{});
    const Order order = e.order.value_or(Order{});
    if (told.outcome == kCompleted) return;
    EXPECT_EQ(order.verdict, kCompleted);
    EXPECT_FALSE(stays(told.outcome));
    EXPECT_TRUE(told.carrier != kPageferry || order.was_never_offered);
  });
}

TEST(DomainFate, IsAStayOnlyIfEveryRecordSaysSo) {
  for_all_evidence([](const DomainEvidence& e) {
    if (!stays(fate_of(e).outcome) || (e.transfer && e.transfer->shut_down)) return;
    EXPECT_TRUE(!e.transfer || stays(e.transfer->outcome));
    EXPECT_TRUE(!e.order || e.order->verdict == kFailed);
    bool is_frozen = e.now.vcpus == Vcpus::kStoppedByMove && e.now.is_here != false;
    EXPECT_TRUE(!is_frozen || fate_of(e).is_left_paused);
  });
}

TEST(DomainFate, NoRefusalLapsesBecauseSomethingCouldNotBeAsked) {
  for_all_evidence([](DomainEvidence e) {
    if (fate_of(e).may_move_again == true) return;
    e.now.is_here.reset();
    EXPECT_NE(fate_of(e).may_move_again, true);
    for (Vcpus vcpus : {e.now.vcpus, Vcpus::kUntold}) {
      for (DomainState silence : {DomainState::kAway, DomainState::kRefused}) {
        e.now.vcpus = vcpus;
        e.now.state = silence;
        EXPECT_NE(fate_of(e).may_move_again, true);
      }
    }
  });
}

TEST(DomainFate, AGuestThatRunsMayAlwaysMove) {
  for_all_evidence([](DomainEvidence e) {
    e.now.vcpus = Vcpus::kRunning;
    EXPECT_EQ(fate_of(e).may_move_again, true);
    EXPECT_FALSE(fate_of(e).is_left_paused);
  });
}

TEST(DomainFate, ADomainThatWasRestoredPausedMayMoveAgainAfterAFailureInPrecopy) {
  const Sighting now{
      .is_here = true, .vcpus = Vcpus::kStoppedBefore, .state = DomainState::kPausedForMove};
  for (Transfer::Carrier carrier : {kPageferry, kQemu}) {
    EXPECT_EQ(fate_of({Transfer{carrier, kFailed}, {}, now}).may_move_again, true);
    EXPECT_EQ(fate_of({Transfer{carrier, kUnknown}, {}, now}).may_move_again, false);
  }
  const Transfer late{.carrier = kPageferry, .outcome = kFailed, .had_blackout = true};
  EXPECT_EQ(fate_of({late, {}, now}).may_move_again, false);
}

TEST(DomainFate, SoundMovesEndAsTheyWent) {
  for (Transfer::Carrier carrier : {kPageferry, kQemu}) {
    for (Outcome outcome : {kCompleted, kFailed}) {
      EXPECT_EQ(fate_of({Transfer{carrier, outcome}}).outcome, outcome);
      EXPECT_EQ(fate_of({Transfer{carrier, outcome}, Order{outcome}}).outcome, outcome);
      EXPECT_EQ(fate_of({Transfer{carrier, outcome}, Order{}}).outcome, kNone);
      EXPECT_EQ(fate_of({.order = Order{outcome}}).outcome, outcome);
    }
  }
}

TEST(DomainFate, AnOrderHasFailedOnlyIfSomebodySaysThatTheMoveIsOverAndHowTheGuestIs) {
  for (const auto& transfer : all_transfers()) {
    for (const Sighting& now : all_sightings()) {
      Outcome outcome = outcome_of(judge_order(transfer, now));
      ASSERT_NE(outcome, kCompleted);
      if (outcome != kFailed) continue;
      bool ran_on = transfer && stays(transfer->outcome) && !transfer->had_blackout;
      if (now.is_here == false && now.has_heard_all && ran_on) continue;
      ASSERT_EQ(now.is_here, true);
      ASSERT_TRUE(now.job == DomainJob::kNone || (transfer && stays(transfer->outcome)));
      ASSERT_TRUE(now.vcpus == Vcpus::kRunning || now.state == DomainState::kRunning ||
                  (now.state == DomainState::kPaused && !now.libvirtd_has_restarted));
    }
  }
}

TEST(DomainFate, AnOrderDoesNotWaitForALibvirtdThatRefusesButDoesForQemu) {
  const Sighting refused{.is_here = true, .vcpus = Vcpus::kRunning};
  EXPECT_EQ(judge_order({}, refused), OrderVerdict::kUnanswered);
  EXPECT_EQ(judge_order(Transfer{kQemu, kNone}, refused), OrderVerdict::kNotYet);
  EXPECT_EQ(judge_order(Transfer{kQemu, kFailed}, refused), OrderVerdict::kStayed);
}

TEST(DomainFate, ADomainThatHasGoneBeforeAnyTryHasStayedOnlyIfItsQemuWouldHaveTold) {
  for (bool would_tell : {false, true}) {
    const Sighting now{.is_here = false, .has_heard_all = true, .would_tell = would_tell};
    EXPECT_EQ(judge_order({}, now), would_tell ? OrderVerdict::kStayed : OrderVerdict::kGone);
    EXPECT_EQ(judge_order(Transfer{kQemu, kUnknown}, now), OrderVerdict::kGone);
  }
}

TEST(DomainFate, ADomainThatHasGoneAfterABlackoutHasStayedOnlyIfItRanAgain) {
  for (Outcome outcome : up_to(kUnknown)) {
    for (bool has_run_again : {false, true}) {
      const Sighting now{.is_here = false, .has_heard_all = true, .has_run_again = has_run_again};
      EXPECT_EQ(judge_order(
                    Transfer{.carrier = kPageferry, .outcome = outcome, .had_blackout = true}, now),
                has_run_again && stays(outcome) ? OrderVerdict::kStayed : OrderVerdict::kGone);
    }
  }
}

}  // namespace
}  // namespace pageferry::ownership
