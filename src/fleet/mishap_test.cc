// Operators, reboot agents and faults at random, at the grain of single polls.

#include <random>

#include "fleet/marks.h"
#include "fleet/testing.h"

namespace pageferry::fleet {
namespace {

constexpr int kSeeds = 40;
constexpr int kSteps = 2000;
constexpr size_t kMostOut = 2;

class Mishaps : public CellTest, public testing::WithParamInterface<int> {
 protected:
  struct RebootAgent {
    std::optional<uint64_t> ticket;
    bool holds = false;       // It was told yes, and has not given the lock back.
    bool gives_back = false;  // It has yet to be told that the lock is back.
    bool is_dead = false;     // An operator has said so since that yes.
    bool has_rebooted = false;
  };

  bool one_in(int n) { return dice_() % n == 0; }
  bool leaves_out(int kind) const { return (left_out_ >> kind & 1) != 0; }
  bool is_active() const { return !cell_->in_roll_call() && cell_->trusts_intent(); }

  // Returns whether it was confirmed. Nothing else happens meanwhile.
  bool confirm() {
    uint64_t version = cell_->intent().version();
    for (int i = 0; i < 10 && cell_->safe_version() < version; ++i) pass(50ms);
    return cell_->safe_version() >= version;
  }

  void start() {
    v1::RolloutPlan plan;
    plan.set_name("june");
    plan.set_max_out_per_cell(kMostOut);
    plan.set_max_out_per_rack(kMostOut);
    plan.set_max_failures(100);
    plan.set_max_fault_p99_ms(5);
    std::ignore = cell_->start_rollout(plan);
  }

  void give_an_order(const std::string& name) {
    int kind = dice_() % 8;
    if (leaves_out(kind)) return;
    switch (kind) {
      case 0:
        if (cell_->cordon(name) && confirm()) cordoned_.insert(name);
        break;
      case 1:
        if (cell_->pause_rollout("by hand")->rollout().state() != v1::Rollout::STATE_PAUSED) break;
        is_paused_ = confirm();
        break;
      case 2:
        std::ignore = cell_->abort_rollout();
        is_paused_ = false;
        break;
      case 3:
      case 4:
        start();
        std::ignore = cell_->resume_rollout();
        is_paused_ = false;
        break;
      default:
        bool dead = hosts_[name].silent && hosts_[name].report.vms().empty();
        if (!cell_->uncordon(name, dead)) break;
        cordoned_.erase(name);
        if (dead) agents_[name].is_dead = true;
    }
  }

  void strike(const std::string& name) {
    FakeHost& host = hosts_[name];
    int kind = dice_() % 4;
    if (leaves_out(8 + kind)) return;
    switch (kind) {
      case 0:
        host.silent = true;
        break;
      case 1:
        host.silent = true;
        cell_->handle_hang_up(name);
        break;
      case 2:
        host.report.set_disk_problem("full");
        break;
      default:
        if (!one_in(3)) break;
        for (auto& [other, agent] : agents_) {
          agent.ticket.reset();
          // The next planner cannot know whether this one has told it.
          const v1::Mark& mark = mark_of(store_, other);
          if (!mark.granted_boot().empty() && !mark.untold()) was_told_[other] = true;
        }
        elect(50ms);
    }
  }

  void mend(const std::string& name) {
    hosts_[name].report.clear_disk_problem();
    if (hosts_[name].silent) restart_agent(name);
  }

  void take_yes(const std::string& name) {
    RebootAgent& agent = agents_[name];
    EXPECT_EQ(hosts_[name].report.vms_size(), 0) << name;
    // A yes that was given back in vain may be repeated.
    if (!std::exchange(was_told_[name], true)) {
      EXPECT_FALSE(is_paused_ || cordoned_.contains(name)) << name;
    }
    agent.holds = true;
    auto holds = [](const auto& entry) { return entry.second.holds && !entry.second.is_dead; };
    EXPECT_LE(std::ranges::count_if(agents_, holds), kMostOut);
  }

  void run_reboot_agent(const std::string& name, bool is_fickle) {
    RebootAgent& agent = agents_[name];
    v1::Report& report = hosts_[name].report;
    if (agent.holds && one_in(20)) {
      if (!is_fickle || one_in(3)) {
        EXPECT_EQ(report.vms_size(), 0) << name;
        report.mutable_facts()->set_boot_id(report.facts().boot_id() + "+");
        report.clear_granted();
        restart_agent(name);
        agent.has_rebooted = true;
      }
      agent.holds = false;
      agent.gives_back = true;
    }
    if (agent.holds || !is_active()) return;
    if (agent.gives_back || (is_fickle && one_in(40))) {
      agent.ticket.reset();
      agent.gives_back = !cell_->handle_steady(name) || !confirm();
      if (!agent.gives_back) was_told_[name] = false;
    } else if (agent.ticket) {
      Result<bool> granted = cell_->grant_reboot(name, *agent.ticket);
      if (!granted || *granted) agent.ticket.reset();
      if (granted == true) take_yes(name);
    } else if (cell_->intent().unpatched().contains(name) && one_in(5)) {
      if (Result<uint64_t> ticket = cell_->ask_to_reboot(name)) agent.ticket = *ticket;
    }
  }

  void step(bool is_rough) {
    for (auto& [name, host] : hosts_) {
      if (is_rough && one_in(has_only_an_offer(mark_of(cell_->intent(), name)) ? 6 : 300))
        strike(name);
      if (!is_rough || one_in(leaves_out(12) ? 30 : 150)) mend(name);
      if (is_rough && is_active() && one_in(host.silent ? 20 : 100)) give_an_order(name);
      run_reboot_agent(name, is_rough && !leaves_out(13));
      if (host.report.migrations().empty() || !one_in(20)) continue;
      const v1::Migration move = host.report.migrations(0);
      if (move.outcome() != v1::OUTCOME_UNSPECIFIED) continue;
      bool fails = hosts_[move.peer()].report.granted() || (is_rough && one_in(3));
      end_move(name, move.vm(), fails ? v1::OUTCOME_FAILED : v1::OUTCOME_COMPLETED);
      completed_ += fails ? 0 : 1;
    }
    pass(50ms);
  }

  std::mt19937 dice_{static_cast<uint32_t>(GetParam())};
  const uint32_t left_out_ = dice_();  // Each seed leaves some kinds of order and fault out.
  std::map<std::string, RebootAgent> agents_;
  std::map<std::string, bool> was_told_;
  std::set<std::string> cordoned_;
  bool is_paused_ = false;
  int completed_ = 0;
};

TEST_P(Mishaps, BreakNoLimitAndKeepNoRolloutFromItsEnd) {
  for (const char* host : {"a", "b", "c", "d", "e", "f", "g"}) add_host(host, 100, host);
  for (const char* host : {"a", "b", "c", "d"}) add_vm(host, std::string("vm-") + host, 10);
  elect();
  start();
  ASSERT_TRUE(confirm());
  for (int i = dice_() % kSteps; i > 0 && cell_->intent().unpatched().size() > 1; --i)
    step(/*is_rough=*/true);

  for (auto& [name, host] : hosts_) mend(name);
  pass(10s);
  for (const auto& [name, host] : hosts_) ASSERT_TRUE(cell_->uncordon(name));
  cordoned_.clear();
  is_paused_ = false;
  cell_->show_rollout();
  start();
  ASSERT_TRUE(cell_->resume_rollout());
  for (int i = 0; i < kSteps && !cell_->intent().unpatched().empty(); ++i) step(/*is_rough=*/false);
  for (int i = 0; i < 100; ++i) step(/*is_rough=*/false);

  const v1::Intent& intent = cell_->intent();
  EXPECT_EQ(intent.rollout().state(), v1::Rollout::STATE_DONE) << intent.ShortDebugString();
  EXPECT_EQ(intent.rollout().moves_completed(), completed_);
  EXPECT_TRUE(intent.marks().empty() && intent.claims().empty()) << intent.ShortDebugString();
  for (const auto& [name, agent] : agents_) EXPECT_TRUE(agent.has_rebooted) << name;
}

INSTANTIATE_TEST_SUITE_P(Seeds, Mishaps, testing::Range(0, kSeeds));

}  // namespace
}  // namespace pageferry::fleet
