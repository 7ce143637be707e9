// Whether a move belongs to a drain or a rollout does not depend on anybody's wall clock.

#include "fleet/testing.h"

namespace pageferry::fleet {
namespace {

enum class Wrong : uint8_t { kFirstPlanner, kNextPlanner, kHostAtTheMove, kHostAfterIt };

// The parameters: which clock is wrong, by how many minutes, whether it is a rollout, and whether
// the VM is lost before that begins.
class WrongClock : public CellTest,
                   public testing::WithParamInterface<std::tuple<Wrong, int, bool, bool>> {
 protected:
  static Duration error_of(Wrong clock) {
    return std::get<Wrong>(GetParam()) == clock ? std::get<int>(GetParam()) * 1min : 0min;
  }

  void lose_a_vm() {
    v1::Migration& move = hosts_["a"].ended.emplace_back();
    move.set_id("by hand");
    move.set_vm("db");
    move.set_peer("b");
    move.set_role(v1::ROLE_SOURCE);
    move.set_outcome(v1::OUTCOME_LOST);
    move.set_started_unix_ms((now_ + error_of(Wrong::kHostAtTheMove)).time_since_epoch() / 1ms);
    move.set_started_steady_ms(now_.time_since_epoch() / 1ms);
    pass(2s);
  }
};

TEST_P(WrongClock, DecidesNothingAboutALossOfAHostThatWasUnheard) {
  const auto [clock, minutes, is_rollout, is_earlier] = GetParam();
  for (const char* host : {"a", "b", "c"}) add_host(host, 0).booted = now_;
  elect();
  hosts_["a"].silent = true;
  clock_ahead_ = error_of(Wrong::kFirstPlanner);
  elect();
  if (is_earlier) lose_a_vm();
  is_rollout ? start_plain_rollout() : void(drain("a"));
  pass(2s);
  if (!is_earlier) lose_a_vm();

  clock_ahead_ = error_of(Wrong::kNextPlanner);
  hosts_["a"].clock_ahead = error_of(Wrong::kHostAfterIt);
  hosts_["a"].silent = false;
  elect();
  bool counts = is_rollout ? cell_->rollout().rollout().paused_because().contains("LOST")
                           : !cell_->status("a").value().losses().empty();
  EXPECT_EQ(counts, !is_earlier);
}

INSTANTIATE_TEST_SUITE_P(Each, WrongClock,
                         testing::Combine(testing::Values(Wrong::kFirstPlanner, Wrong::kNextPlanner,
                                                          Wrong::kHostAtTheMove,
                                                          Wrong::kHostAfterIt),
                                          testing::Values(-10, 10), testing::Bool(),
                                          testing::Bool()));

using Clocks = CellTest;

TEST_F(Clocks, ADeadlineStaysWhereItWasUnderAPlannerThatIsAhead) {
  for (const char* host : {"a", "b", "c"}) add_host(host, 0).booted = now_;
  add_vm("a", "db", 1);
  elect();
  drain("a", /*dry_run=*/false, /*deadline_s=*/30);
  clock_ahead_ = 10min;
  hosts_["c"].booted = now_ - 30min;  // One liar changes nothing.
  elect();
  EXPECT_FALSE(cell_->status("a").value().overdue());
  pass(30s);
  EXPECT_TRUE(cell_->status("a").value().overdue());
}

TEST_F(Clocks, WhatAnEarlierRolloutHasNotedOfThemCountsForNoneOfTheLastReleases) {
  for (const char* host : {"a", "b", "c"}) add_host(host, 0);
  elect();
  start_plain_rollout();
  pass(5s);
  v1::Migration& move = hosts_["a"].ended.emplace_back();
  move.set_id("by hand");
  move.set_vm("db");
  move.set_peer("b");
  move.set_role(v1::ROLE_SOURCE);
  move.set_outcome(v1::OUTCOME_LOST);
  move.set_started_unix_ms(now_.time_since_epoch() / 1ms);
  pass(5s);
  // That release starts one so, and carries along the fields of hosts that it does not know.
  v1::Rollout next;
  *next.mutable_plan() = store_.rollout().plan();
  next.set_state(v1::Rollout::STATE_RUNNING);
  next.set_started_unix_ms(store_.rollout().started_unix_ms() + 10'000);
  *store_.mutable_rollout() = next;
  elect();
  EXPECT_EQ(cell_->rollout().rollout().state(), v1::Rollout::STATE_RUNNING);
}

TEST_F(Clocks, AHostThatSitsOnItsGrantIsNamedAfterAPlannerWasAhead) {
  for (const char* host : {"a", "b", "c"}) add_host(host, 0);
  clock_ahead_ = 2h;
  elect();
  clock_ahead_ = 0s;
  elect();
  start_plain_rollout();
  pass();
  ASSERT_TRUE(may_reboot("a"));
  EXPECT_EQ(cell_->rollout().held_up_size(), 0);
  pass(65s);
  EXPECT_EQ(cell_->rollout().held_up_size(), 1);
}

TEST_F(Clocks, AGrantFromACellThatIsAheadBarsNoLaterOne) {
  for (const char* host : {"a", "b", "c"}) add_host(host, 0);
  hosts_["a"].report.set_granted(true);
  hosts_["a"].report.set_grant(uint64_t{1} << 50);
  elect();
  reboot("a");
  EXPECT_TRUE(may_reboot("a"));
}

}  // namespace
}  // namespace pageferry::fleet
