#include "fleet/marks.h"
#include "fleet/testing.h"

namespace pageferry::fleet {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using enum NovaEnding::Kind;
using enum NovaService::Status;

const NovaEnding kNoHost{kNotBegun, "No valid host"};

// A Nova whose moves are QEMU's own, so that no agent reports them.
class UnderNova : public CellTest {
 protected:
  UnderNova() {
    policy_.asks_nova = true;
    for (const char* name : {"a", "b"}) {
      add_host(name, 100, name);
      nova_[name] = {};
    }
    add_instance("a", "big", 20);
    add_instance("a", "small", 10);
  }

  void add_instance(const std::string& host, const std::string& name, uint64_t gib) {
    add_vm(host, name, gib);
    v1::Vm& vm = *hosts_.at(host).report.mutable_vms()->rbegin();
    vm.set_managed(true);
    vm.set_obstacle("it is libvirt's; use `virsh migrate`, or set libvirt.migrate_command");
    nova_[host].instances.push_back({name, name, "ACTIVE", false, true});
  }

  void carry_errands() {
    if (auto errands = cell_->take_nova_errands()) cell_->handle_nova_answers(answer(*errands));
  }

  void rounds(int count = 3) {
    for (; count > 0; --count, pass(2s)) carry_errands();
  }

  // Nova is asked while the request waits. Returns "yes", or else the refusal.
  std::string ask_to_reboot(const std::string& host, bool is_round_slow = false) {
    Result<uint64_t> ticket = cell_->ask_to_reboot(host);
    if (!ticket) return ticket.error().message;
    for (int i = 0; i < 20; ++i, pass(50ms)) {
      Result<bool> granted = cell_->grant_reboot(host, *ticket);
      if (!granted) return granted.error().message;
      if (*granted) return "yes";
      if (cell_->take_last_look(host)) cell_->handle_last_look(host, nova_[host].instances);
      if (!is_round_slow) carry_errands();
    }
    return "no answer";
  }

  bool may_reboot(const std::string& host) { return ask_to_reboot(host) == "yes"; }

  void drain_b() {
    elect();
    drain("b");
    rounds();
  }

  std::vector<std::string> held_up() const {
    std::vector<std::string> names;
    const v1::RolloutStatus status = cell_->rollout();
    for (const v1::HostStatus& host : status.held_up()) names.push_back(host.name());
    return names;
  }

  bool has_turn(const std::string& host) const { return mark_of(cell_->intent(), host).turn(); }

  // So "a" has the only turn, and its instances can go to "b".
  void start_with_the_turn_of_a(uint32_t most_out = 10) {
    elect();
    start_rollout(most_out);
    rounds();
    patch("b");
    rounds();
  }

  NovaAnswers answer(const NovaErrands& errands) {
    NovaAnswers answers{.term = errands.term};
    for (const auto& [name, errand] : errands.hosts) {
      NovaEndings& endings = answers.endings[name];
      answers.hosts[name] = fail("it is down");
      if (is_down_) continue;
      NovaService::Status& status = nova_.at(errand.host).service.status;
      const NovaService::Status before = status;
      if (errand.disabled && status != kDisabledByOthers)
        status = *errand.disabled ? kDisabledByUs : kEnabled;
      if (status != before) nova_.at(errand.host).service.heartbeat += "+";
      asked_.insert(asked_.end(), errand.move.begin(), errand.move.end());
      for (const std::string& id : errand.follow) endings.insert(endings_.extract(id));
      answers.hosts[name] = nova_.at(errand.host);
      answers.hosts[name]->was_changed = status != before;
    }
    NovaServices services;
    for (const auto& [name, host] : nova_) services[name] = host.service;
    if (errands.lists_services) answers.services = services;
    if (errands.lists_services && is_down_) answers.services = fail("it is down");
    return answers;
  }

  void domain_leaves(const std::string& name) {
    auto& vms = *hosts_.at("a").report.mutable_vms();
    vms.erase(std::ranges::find(vms, name, &v1::Vm::name));
  }

  void nova_finishes(const std::string& name, NovaEnding ending = {}) {
    std::erase_if(nova_["a"].instances, [&](const NovaInstance& one) { return one.id == name; });
    endings_[name] = std::move(ending);
  }

  void start_rollout(uint32_t most_out = 10) {
    v1::RolloutPlan plan;
    plan.set_name("june");
    plan.set_max_out_per_cell(most_out);
    plan.set_max_out_per_rack(10);
    plan.set_max_failures(2);
    plan.set_max_fault_p99_ms(50);
    ASSERT_TRUE(cell_->start_rollout(plan));
  }

  void patch(const std::string& host) {
    ASSERT_TRUE(may_reboot(host));
    reboot(host);
    rounds(1);
    write_service(host);
    write_service(host);
  }

  // A heartbeat does that, and so does any other change of the service's row.
  void write_service(const std::string& host) {
    nova_[host].service.heartbeat += "+";
    rounds();
  }

  void reboot_b_in_a_rollout() {
    elect();
    start_rollout();
    rounds();
    ASSERT_TRUE(may_reboot("b"));
    reboot("b");
    rounds(10);
  }

  void expect_b_to_stay_out() {
    EXPECT_THAT(cell_->status("b")->awaits_nova(), HasSubstr("nova-compute has yet to report"));
    EXPECT_EQ(nova_["b"].service.status, kDisabledByUs);
    EXPECT_THAT(asked_, IsEmpty());
  }

  v1::HostStatus status() { return cell_->status("a").value(); }

  std::map<std::string, NovaHost> nova_;
  NovaEndings endings_;
  std::vector<std::string> asked_;
  bool is_down_ = false;
};

TEST_F(UnderNova, ADrainAsksForOneMoveAtATimeAndOrdersNoneItself) {
  elect();
  drain("a");
  rounds(6);
  EXPECT_EQ(nova_["a"].service.status, kDisabledByUs);
  EXPECT_THAT(asked_, ElementsAre("big"));
  EXPECT_THAT(moving(), IsEmpty());
  EXPECT_EQ(status().departures(0).to(), "");

  domain_leaves("big");
  nova_finishes("big");
  rounds();
  EXPECT_THAT(asked_, ElementsAre("big", "small"));
}

TEST_F(UnderNova, TheStatusShowsAMoveThatOnlyNovaReports) {
  elect();
  drain("a");
  rounds();
  EXPECT_FALSE(status().departures(0).migrating_in_nova());

  nova_["a"].instances.front() = {"big", "big", "MIGRATING", true, true};
  rounds();
  EXPECT_TRUE(status().departures(0).migrating_in_nova());
  EXPECT_FALSE(status().departures(1).migrating_in_nova());
}

// Nova lets an instance move on while its last source is still cleaning up.
TEST_F(UnderNova, TheEndOfOneMoveDoesNotEndThatInstancesNextMove) {
  elect();
  drain("a");
  drain("b");
  rounds(6);
  domain_leaves("big");
  nova_["a"].instances.erase(nova_["a"].instances.begin());
  add_instance("b", "big", 20);
  rounds(6);
  ASSERT_THAT(asked_, ElementsAre("big", "big"));

  endings_["big"] = {kMoved};
  rounds(6);
  EXPECT_THAT(asked_, ElementsAre("big", "big", "small"));
}

TEST_F(UnderNova, ARebootNeedsOurOwnProof) {
  elect();
  drain("a");
  nova_["a"].instances.clear();
  rounds();
  EXPECT_FALSE(may_reboot("a"));
  EXPECT_THAT(status().departures(0).problem(), HasSubstr("Nova has no such instance"));
}

TEST_F(UnderNova, ARebootAlsoWaitsUntilNovaHasFinishedWhicheverPlannerAsked) {
  elect();
  drain("a");
  domain_leaves("big");
  domain_leaves("small");
  nova_["a"].instances = {{"small", "small", "MIGRATING", true, true}};
  elect();
  rounds();
  nova_["a"].instances.clear();
  rounds();
  EXPECT_FALSE(may_reboot("a"));
  EXPECT_EQ(status().state(), v1::HostStatus::STATE_DRAINING);
  EXPECT_THAT(status().awaits_nova(), HasSubstr("finish the move of small"));

  nova_finishes("small");
  rounds();
  EXPECT_TRUE(may_reboot("a"));
}

TEST_F(UnderNova, OnlyAnInstanceThatNovaTakesToRunThereHoldsARebootUp) {
  elect();
  domain_leaves("big");
  domain_leaves("small");
  nova_["a"].instances = {{"big", "big", "SHUTOFF"}, {"small", "small", "ERROR", false, true}};
  drain("a");
  rounds();
  EXPECT_EQ(status().awaits_nova(), "Nova still has small there, as ERROR");
  EXPECT_FALSE(may_reboot("a"));
  nova_["a"].instances.pop_back();
  rounds();
  EXPECT_TRUE(may_reboot("a"));
}

TEST_F(UnderNova, NothingMovesOrRebootsWhileNovaIsDown) {
  is_down_ = true;
  elect();
  drain("a");
  drain("b");
  rounds();
  EXPECT_EQ(status().awaits_nova(), "it is down");
  EXPECT_THAT(moving(), IsEmpty());
  EXPECT_FALSE(may_reboot("b"));
  is_down_ = false;
  rounds();
  EXPECT_TRUE(may_reboot("b"));
  // The cell has no room left, but Nova may have.
  EXPECT_THAT(asked_, ElementsAre("big"));
}

TEST_F(UnderNova, ACordonDisablesTheHostUntilAnyPlannerHasEndedIt) {
  elect();
  ASSERT_TRUE(cell_->cordon("a"));
  rounds();
  EXPECT_EQ(nova_["a"].service.status, kDisabledByUs);
  ASSERT_TRUE(cell_->uncordon("a"));
  pass();
  elect();
  rounds();
  EXPECT_EQ(nova_["a"].service.status, kEnabled);
  EXPECT_THAT(asked_, IsEmpty());
  EXPECT_THAT(cell_->take_nova_errands().value().hosts, IsEmpty());
}

TEST_F(UnderNova, ARolloutCountsOnNoRoomThatNovaWillNotUse) {
  add_instance("b", "third", 90);
  nova_["b"].service.status = kDisabledByOthers;
  add_pool("b", 100, 2 * kMiB);
  elect();
  rounds();
  start_rollout();
  rounds();
  EXPECT_THAT(cell_->rollout().out(), IsEmpty());
  nova_["b"].service.status = kEnabled;
  rounds(35);
  EXPECT_THAT(asked_, ElementsAre("big"));
}

TEST_F(UnderNova, ARolloutPausesForFailuresThatNoAgentTellsOf) {
  add_instance("b", "third", 5);
  elect();
  start_rollout();
  for (int failures = 0; failures < 2; ++failures) {
    rounds(4);
    ASSERT_EQ(asked_.size(), failures + 1);
    endings_[asked_.back()] = {kFailed, "operation failed"};
  }
  rounds(10);
  EXPECT_THAT(cell_->rollout().rollout().paused_because(), HasSubstr("operation failed"));
  EXPECT_EQ(asked_.size(), 2);
  EXPECT_EQ(nova_["b"].service.status, kEnabled);
}

TEST_F(UnderNova, ARolloutPausesAtOnceForAnInstanceInError) {
  add_instance("b", "third", 5);
  elect();
  start_rollout();
  rounds(4);
  domain_leaves("big");
  nova_finishes("big", {kMoved, "Failed to activate binding", true});
  rounds();
  EXPECT_THAT(cell_->rollout().rollout().paused_because(), HasSubstr("big in ERROR"));
  EXPECT_EQ(cell_->rollout().rollout().moves_completed(), 1);
}

TEST_F(UnderNova, ARolloutPausesAtOnceIfNovasRecordStaysBehind) {
  add_instance("b", "third", 5);
  elect();
  start_rollout();
  rounds(4);
  domain_leaves("big");
  add_vm("b", "big", 20);
  pass();
  endings_["big"] = {kFailed, "Nova has left it here"};
  rounds();
  EXPECT_THAT(cell_->rollout().rollout().paused_because(), HasSubstr("big on a, but it is on b"));
}

TEST_F(UnderNova, AMoveThatTheAgentTellsOfCountsOnce) {
  add_instance("b", "third", 5);
  elect();
  start_rollout();
  rounds(4);
  v1::Migration& move = *hosts_.at("a").report.add_migrations();
  move.set_id("1");
  move.set_vm("big");
  move.set_role(v1::ROLE_SOURCE);
  move.set_peer("b");
  hosts_.at("a").report.mutable_vms(0)->set_state(v1::Vm::STATE_LEAVING);
  rounds();
  EXPECT_EQ(status().departures(0).to(), "b");
  end_move("a", "big");
  nova_finishes("big");
  rounds();
  EXPECT_EQ(cell_->rollout().rollout().moves_completed(), 1);
  EXPECT_THAT(asked_, ElementsAre("big", "small"));
}

TEST_F(UnderNova, AnInstanceThatNovaCannotPlaceHoldsItsHostUpAndPausesNothing) {
  add_instance("b", "third", 5);
  elect();
  start_rollout();
  for (int i = 0; i < 40; ++i, rounds(1)) endings_["big"] = endings_["small"] = kNoHost;
  EXPECT_GT(asked_.size(), 4);
  EXPECT_EQ(cell_->rollout().rollout().state(), v1::Rollout::STATE_RUNNING);
  EXPECT_EQ(cell_->rollout().rollout().moves_failed(), 0);
  EXPECT_EQ(status().departures(0).problem(), "No valid host");
}

TEST_F(UnderNova, OfTwoHostsThatNeedEachOtherOneGivesItsTurnBack) {
  add_host("c", 100, "c");
  nova_["c"] = {};
  add_instance("b", "third", 5);
  elect();
  start_rollout();
  rounds();
  patch("c");
  ASSERT_THAT(cell_->rollout().out(), SizeIs(2));

  auto is_enabled = [&](const char* host) { return nova_[host].service.status == kEnabled; };
  std::vector<std::string> placed;
  for (size_t answered = 0, round = 0; round < 20; ++round, rounds(1)) {
    for (; answered < asked_.size(); ++answered) {
      const std::string& instance = asked_[answered];
      if (is_enabled(instance == "third" ? "a" : "b")) {
        placed.push_back(instance);
      } else {
        endings_[instance] = kNoHost;
      }
    }
  }
  EXPECT_TRUE(is_enabled("a"));
  EXPECT_THAT(placed, ElementsAre("third"));
  EXPECT_THAT(cell_->rollout().out(), SizeIs(1));
}

TEST_F(UnderNova, AHostStaysOutUntilItsNovaComputeHasReportedSinceTheReboot) {
  reboot_b_in_a_rollout();
  expect_b_to_stay_out();
  write_service("b");
  write_service("b");
  rounds();
  EXPECT_EQ(nova_["b"].service.status, kEnabled);
  EXPECT_THAT(asked_, ElementsAre("big"));
}

TEST_F(UnderNova, AHostStaysOutIfItsUpgradedNovaComputeOnlyWritesItsVersion) {
  reboot_b_in_a_rollout();
  write_service("b");
  rounds(10);
  expect_b_to_stay_out();
}

TEST_F(UnderNova, ChangesOfAServiceThatIsDownAreNoHeartbeats) {
  reboot_b_in_a_rollout();
  nova_["b"].service.is_up = false;
  for (int i = 0; i < 3; ++i) write_service("b");
  expect_b_to_stay_out();
}

TEST_F(UnderNova, DisablingAServiceAgainIsNoHeartbeat) {
  reboot_b_in_a_rollout();
  write_service("b");
  nova_["b"].service.status = kEnabled;
  rounds();
  expect_b_to_stay_out();
}

TEST_F(UnderNova, ARebootWaitsForAMoveThatNovaHasAimedAtTheHost) {
  elect();
  nova_["b"].migrations = {{{"big", "big", "MIGRATING", true, true}, "preparing", true}};
  drain("b");
  rounds();
  EXPECT_FALSE(may_reboot("b"));
  nova_["b"].migrations.clear();
  rounds();
  EXPECT_TRUE(may_reboot("b"));
}

TEST_F(UnderNova, AMigrationThatNovaLeavesOpenHoldsARebootUpOnlyForAWhile) {
  domain_leaves("small");
  nova_["a"].instances.pop_back();
  elect();
  drain("a");
  rounds();
  domain_leaves("big");
  for (int i = 0; i < 50; ++i, rounds(1)) nova_finishes("big", {.is_cleaning_up = true});
  EXPECT_FALSE(may_reboot("a"));
  for (int i = 0; i < 15; ++i, rounds(1)) nova_finishes("big", {.is_cleaning_up = true});
  EXPECT_TRUE(may_reboot("a"));
}

TEST_F(UnderNova, OnlyAnInstanceThatLosesNothingByARefusedStartLetsItsHostReboot) {
  drain_b();
  for (const char* status : {"ACTIVE", "PAUSED", "RESCUE", "VERIFY_RESIZE", "REVERT_RESIZE",
                             "BUILD", "SUSPENDED", "SOFT_DELETED", "UNKNOWN", "HIBERNATING", ""}) {
    nova_["b"].instances = {{"third", "third", status}};
    rounds();
    EXPECT_THAT(ask_to_reboot("b"), HasSubstr(fmt::format("third there, as {}", status)));
  }
  nova_["b"].instances.clear();
  for (const char* status : {"SHUTOFF", "ERROR", "SHELVED", "SHELVED_OFFLOADED"})
    nova_["b"].instances.push_back({status, status, status});
  rounds();
  EXPECT_EQ(ask_to_reboot("b"), "yes");
}

TEST_F(UnderNova, ASuspendedInstanceHoldsUpNoDrainAndNoRebootOnceAnAdministratorHasLockedIt) {
  nova_["b"].instances = {{"third", "third", "SUSPENDED"}};
  drain_b();
  EXPECT_EQ(cell_->status("b")->state(), v1::HostStatus::STATE_DRAINED);
  EXPECT_THAT(cell_->status("b")->awaits_nova(), HasSubstr("would lose its memory"));
  EXPECT_THAT(ask_to_reboot("b"), HasSubstr("openstack server lock third"));
  EXPECT_FALSE(hosts_.at("b").report.granted());
  nova_["b"].instances.front().is_locked_by_admin = true;
  EXPECT_EQ(ask_to_reboot("b"), "yes");
}

TEST_F(UnderNova, TheSourceOfAResizeIsNotRebootedUntilNoRevertCanComeBackToIt) {
  drain_b();
  const NovaInstance resized{"third", "third", "VERIFY_RESIZE", false, true};
  const NovaInstance reverting{"third", "third", "REVERT_RESIZE", true, true};
  const NovaInstance active{"third", "third", "ACTIVE", false, true};
  for (const NovaMigration& migration :
       std::vector<NovaMigration>{{{"third", "third", "RESIZE", true, true}, "post-migrating"},
                                  {resized, "finished"},
                                  {resized, "confirming"},
                                  {reverting, "reverting"},
                                  {reverting, "reverted"},
                                  {active, "a status of a later Nova"}}) {
    nova_["b"].migrations = {migration};
    rounds();
    EXPECT_THAT(ask_to_reboot("b"), HasSubstr("third")) << migration.status;
    EXPECT_EQ(cell_->status("b")->state(), v1::HostStatus::STATE_DRAINING);
  }
  nova_["b"].migrations = {{active, "reverted"}, {active, "finished"}, {active, "running"}};
  rounds();
  EXPECT_EQ(ask_to_reboot("b"), "yes");
}

TEST_F(UnderNova, EachRequestForARebootNeedsALaterAnswerOfNovas) {
  nova_["b"].instances = {{"third", "third", "SHUTOFF"}};
  drain_b();
  for (const char* occasion : {"before the grant", "before the reboot"}) {
    is_down_ = true;
    EXPECT_EQ(ask_to_reboot("b"), "it is down") << occasion;
    is_down_ = false;
    rounds();
    nova_["b"].instances.front().has_task = true;
    EXPECT_THAT(ask_to_reboot("b"), HasSubstr("SHUTOFF with a task")) << occasion;
    nova_["b"].instances.front().has_task = false;
    rounds();
    EXPECT_EQ(ask_to_reboot("b"), "yes") << occasion;
  }
}

TEST_F(UnderNova, AnErrandThatBeganBeforeARequestDoesNotAnswerIt) {
  drain_b();
  ASSERT_TRUE(may_reboot("b"));
  cell_->ask_nova_about("b");
  rounds(1);
  pass(1min);
  const NovaAnswers early = answer(cell_->take_nova_errands().value());
  ASSERT_TRUE(early.hosts.contains("b"));
  const uint64_t ticket = cell_->ask_to_reboot("b").value();
  pass();
  EXPECT_FALSE(cell_->grant_reboot("b", ticket).value());
  cell_->handle_nova_answers(early);
  EXPECT_FALSE(cell_->grant_reboot("b", ticket).value());
  carry_errands();
  EXPECT_TRUE(cell_->grant_reboot("b", ticket).value());
}

TEST_F(UnderNova, ANovaThatOutlastsEachRequestStillGetsAHostRebooted) {
  drain_b();
  ASSERT_FALSE(CellTest::may_reboot("b"));
  const NovaErrands slow = cell_->take_nova_errands().value();
  ASSERT_FALSE(CellTest::may_reboot("b"));
  const uint64_t ticket = cell_->ask_to_reboot("b").value();
  pass();
  ASSERT_FALSE(cell_->grant_reboot("b", ticket).value());
  cell_->handle_nova_answers(answer(slow));
  for (int i = 0; i < 5 && !cell_->grant_reboot("b", ticket).value(); ++i) pass();
  EXPECT_TRUE(cell_->grant_reboot("b", ticket).value());
}

TEST_F(UnderNova, AnAnswerThatComesBetweenTwoRequestsCountsOnlyIfTheyAreClose) {
  drain_b();
  auto miss_the_answer = [&](Duration pause) {
    ASSERT_FALSE(CellTest::may_reboot("b"));
    carry_errands();
    for (; pause > 0s; pause -= 1s) pass(1s);
  };
  miss_the_answer(1min);
  EXPECT_FALSE(CellTest::may_reboot("b"));
  for (const char* occasion : {"before the grant", "before the reboot"}) {
    miss_the_answer(5s);
    EXPECT_TRUE(CellTest::may_reboot("b")) << occasion;
  }
}

TEST_F(UnderNova, AnAnswerThatComesTooLateForOneRequestToFinishServesTheNext) {
  drain_b();
  const uint64_t ticket = cell_->ask_to_reboot("b").value();
  for (int i = 0; i < 20 && !may_hold_grant(mark_of(cell_->intent(), "b")); ++i) {
    pass(50ms);
    carry_errands();
    ASSERT_FALSE(cell_->grant_reboot("b", ticket).value());
  }
  for (int i = 0; i < 5; ++i) pass(1s);
  EXPECT_TRUE(CellTest::may_reboot("b"));
  EXPECT_FALSE(CellTest::may_reboot("b"));
}

TEST_F(UnderNova, ATaskThatBeginsAfterASlowErrandHasPassedItHoldsTheReboot) {
  nova_["b"].instances = {{"third", "third", "SHUTOFF"}};
  drain_b();
  ASSERT_TRUE(may_reboot("b"));
  for (const bool has_task : {true, false}) {
    nova_["b"].instances.front().has_task = false;
    ASSERT_EQ(ask_to_reboot("b", /*is_round_slow=*/true), "no answer");
    carry_errands();
    nova_["b"].instances.front().has_task = has_task;
    EXPECT_THAT(ask_to_reboot("b", /*is_round_slow=*/true),
                HasSubstr(has_task ? "SHUTOFF with a task" : "yes"));
  }
}

TEST_F(UnderNova, ALastLookCountsOnlyAtOnceAndOnlyIfNovaHasAnswered) {
  nova_["b"].instances = {{"third", "third", "SHUTOFF"}};
  drain_b();
  ASSERT_TRUE(may_reboot("b"));
  const uint64_t ticket = cell_->ask_to_reboot("b").value();
  for (int i = 0; i < 20 && !cell_->take_last_look("b"); ++i, pass(50ms), carry_errands())
    ASSERT_FALSE(cell_->grant_reboot("b", ticket).value());
  ASSERT_FALSE(cell_->grant_reboot("b", ticket).value());
  EXPECT_FALSE(cell_->take_last_look("b")) << "one is under way";

  cell_->handle_last_look("b", nova_["b"].instances);
  rounds(1);
  EXPECT_FALSE(cell_->grant_reboot("b", ticket).value());
  ASSERT_TRUE(cell_->take_last_look("b"));
  cell_->handle_last_look("b", fail("it is down"));
  EXPECT_EQ(cell_->grant_reboot("b", ticket).error().message, "it is down");
}

TEST_F(UnderNova, LocksAreWantedFromAGrantUntilItsRebootWhicheverPlannerGaveIt) {
  auto wants_locks = [&] {
    pass(2s);
    const NovaErrands errands = cell_->take_nova_errands().value();
    cell_->handle_nova_answers(answer(errands));
    return errands.hosts.at("b").locks;
  };
  nova_["b"].instances = {{"third", "third", "SHUTOFF"}};
  drain_b();
  ASSERT_TRUE(may_reboot("b"));
  EXPECT_TRUE(wants_locks());
  nova_["b"].instances.front().is_locked_by_us = true;
  hosts_.at("b").silent = true;
  elect();
  rounds();
  EXPECT_TRUE(wants_locks());
  EXPECT_FALSE(cell_->begin_nova_change(terms_, "b", NovaChange::kUnlock));

  reboot("b");
  rounds();
  EXPECT_FALSE(wants_locks());
  EXPECT_EQ(cell_->status("b")->awaits_nova(), "Nova has yet to unlock its instances");
  EXPECT_FALSE(cell_->begin_nova_change(terms_, "b", NovaChange::kLock));
}

TEST_F(UnderNova, AStartThatWaitsForANovaComputeThatThePatchHasStoppedDoesNotPreventTheReboot) {
  nova_["b"].instances = {{"third", "third", "SHUTOFF"}};
  drain_b();
  ASSERT_TRUE(may_reboot("b"));
  nova_["b"].service.is_up = false;
  nova_["b"].instances.front().has_task = true;
  EXPECT_EQ(ask_to_reboot("b"), "yes");
}

TEST_F(UnderNova, AnInstanceThatIsSoftDeletedDuringThePatchDoesNotPutTheRebootOff) {
  nova_["b"].instances = {{"third", "third", "SHUTOFF"}};
  drain_b();
  ASSERT_TRUE(may_reboot("b"));
  nova_["b"].instances.front() = {"third", "third", "SOFT_DELETED", true};
  EXPECT_THAT(ask_to_reboot("b"), HasSubstr("with a task"));
  nova_["b"].instances.front().has_task = false;
  rounds();
  EXPECT_EQ(ask_to_reboot("b"), "yes");
}

TEST_F(UnderNova, AStoppedInstanceThatIsResizedDuringThePatchDoesNotPutTheRebootOff) {
  drain_b();
  ASSERT_TRUE(may_reboot("b"));
  nova_["b"].migrations = {{{"third", "third", "VERIFY_RESIZE", false, true}, "finished"}};
  EXPECT_THAT(ask_to_reboot("b"), HasSubstr("a revert would start third"));
  nova_["b"].migrations.front().instance.is_powered = false;
  rounds();
  EXPECT_EQ(ask_to_reboot("b"), "yes");
}

TEST_F(UnderNova, AGrantThatNobodyHasHeardOfGoesBackForAnObstacle) {
  drain_b();
  const uint64_t ticket = cell_->ask_to_reboot("b").value();
  for (int i = 0; i < 20 && !may_hold_grant(mark_of(cell_->intent(), "b")); ++i) {
    pass(50ms);
    carry_errands();
    ASSERT_FALSE(cell_->grant_reboot("b", ticket).value());
  }
  rounds(10);
  ASSERT_TRUE(hosts_.at("b").report.granted());
  nova_["b"].instances = {{"third", "third", "SOFT_DELETED"}};
  EXPECT_THAT(ask_to_reboot("b"), HasSubstr("delete it for good"));
  rounds(5);
  EXPECT_FALSE(hosts_.at("b").report.granted());
  nova_["b"].instances.clear();
  EXPECT_EQ(ask_to_reboot("b"), "yes");
}

TEST_F(UnderNova, ARepeatedDrainRestsOnANewAnswer) {
  drain_b();
  ASSERT_EQ(cell_->status("b")->state(), v1::HostStatus::STATE_DRAINED);
  cell_->ask_nova_about("b");
  EXPECT_EQ(cell_->status("b")->state(), v1::HostStatus::STATE_DRAINING);
  rounds(1);
  EXPECT_EQ(cell_->status("b")->state(), v1::HostStatus::STATE_DRAINED);
}

TEST_F(UnderNova, ADrainFailsForAnInstanceThatNovaHasOnItsHostAndThatRunsOnAnother) {
  nova_["b"].instances = {{"big", "big", "SHUTOFF"}};
  drain_b();
  const v1::HostStatus status = cell_->status("b").value();
  ASSERT_THAT(status.losses(), SizeIs(1));
  EXPECT_EQ(status.losses(0).wrong_in_nova(), "Nova still has big on b, but it is on a");
  EXPECT_EQ(ask_to_reboot("b"), status.losses(0).wrong_in_nova());
}

TEST_F(UnderNova, AMoveThatEndsWhileAnAnswerIsOnItsWayIsNoWrongRecord) {
  nova_["b"].instances = {{"big", "big", "ACTIVE", false, true}};
  elect();
  drain("b");
  rounds(2);
  ASSERT_THAT(cell_->status("b")->awaits_nova(), HasSubstr("big"));
  nova_["b"].instances.clear();
  rounds();
  EXPECT_THAT(cell_->status("b")->losses(), IsEmpty());
}

TEST_F(UnderNova, ALaterPlannerLearnsThatAMoveHasLeftItsInstanceInError) {
  start_with_the_turn_of_a();
  ASSERT_THAT(asked_, ElementsAre("big"));
  drain("a");
  domain_leaves("big");
  nova_finishes("big", {kMoved, "Failed to activate binding", true});
  elect();
  rounds();
  EXPECT_THAT(cell_->rollout().rollout().paused_because(), HasSubstr("big in ERROR"));
  ASSERT_THAT(status().losses(), SizeIs(1));
  EXPECT_THAT(status().losses(0).wrong_in_nova(), HasSubstr("big in ERROR"));
}

TEST_F(UnderNova, ACordonReachesNovaForAHostThatThisPlannerHasNotHeard) {
  for (const char* name : {"c", "d", "e"}) add_host(name, 0);
  nova_["a.example"] = std::move(nova_.extract("a").mapped());
  elect();
  cell_->note_names("a", {"a.example"});
  rounds();
  hosts_.at("a").silent = hosts_.at("b").silent = true;
  elect();
  for (const char* name : {"a", "b"}) ASSERT_TRUE(cell_->cordon(name));
  rounds(5);
  EXPECT_EQ(nova_["a.example"].service.status, kDisabledByUs);
  EXPECT_EQ(nova_["b"].service.status, kDisabledByUs);
}

class AtTheEndOfARollout : public UnderNova {
 protected:
  // Each host has rebooted, and Nova has yet to be told to enable "b".
  AtTheEndOfARollout() {
    hosts_.erase("a");
    for (const char* name : {"c", "d"}) add_host(name, 0);
    elect();
    for (const char* name : {"c", "d"}) EXPECT_TRUE(cell_->cordon(name));
    start_rollout();
    rounds();
    EXPECT_TRUE(may_reboot("b"));
    reboot("b");
    for (int i = 0; i < 10 && cell_->rollout().patched() == 0; ++i, rounds(1))
      nova_["b"].service.heartbeat += "+";
    EXPECT_EQ(nova_["b"].service.status, kDisabledByUs);
  }

  void expect_it_to_wait_for_b() {
    elect();
    rounds(40);
    EXPECT_EQ(cell_->rollout().rollout().state(), v1::Rollout::STATE_RUNNING);
    EXPECT_THAT(held_up(), testing::Contains("b"));
  }

  void expect_it_to_end() {
    rounds(5);
    EXPECT_EQ(nova_["b"].service.status, kEnabled);
    EXPECT_EQ(cell_->rollout().rollout().state(), v1::Rollout::STATE_DONE);
  }
};

TEST_F(AtTheEndOfARollout, ANewPlannerWaitsUntilNovaAnswers) {
  is_down_ = true;
  expect_it_to_wait_for_b();
  EXPECT_EQ(cell_->status("b")->awaits_nova(), "it is down");
  is_down_ = false;
  expect_it_to_end();
}

TEST_F(AtTheEndOfARollout, AServiceOfUnknownStatusIsNotTakenForEnabled) {
  nova_["b"].service.status = kUnknown;
  expect_it_to_wait_for_b();
  nova_["b"].service.status = kDisabledByUs;
  expect_it_to_end();
}

TEST_F(AtTheEndOfARollout, AHostThatFallsSilentIsNotLeftDisabled) {
  hosts_.at("b").silent = true;
  expect_it_to_wait_for_b();
  restart_agent("b");
  expect_it_to_end();
}

TEST_F(UnderNova, AHostWithAnObstacleGivesItsTurnBackUntilThatHasGone) {
  add_host("c", 100, "c");
  add_instance("c", "third", 5);
  nova_["a"].instances.push_back({"asleep", "asleep", "SUSPENDED"});
  start_with_the_turn_of_a(/*most_out=*/1);
  rounds(5);
  EXPECT_THAT(asked_, ElementsAre("third"));
  EXPECT_EQ(nova_["a"].service.status, kEnabled);
  EXPECT_THAT(held_up(), ElementsAre("a"));
  EXPECT_THAT(status().awaits_nova(), HasSubstr("asleep there, as SUSPENDED"));

  ASSERT_TRUE(cell_->cordon("c"));
  nova_["a"].instances.pop_back();
  rounds(10);
  EXPECT_THAT(asked_, ElementsAre("third", "big"));
}

TEST_F(UnderNova, AnInstanceThatNovaCannotPlaceKeepsNoOtherHostFromItsTurn) {
  add_host("c", 100, "c");
  add_instance("c", "third", 5);
  start_with_the_turn_of_a(/*most_out=*/1);
  ASSERT_TRUE(has_turn("a"));
  for (int i = 0; i < 20; ++i, rounds(1)) endings_["big"] = endings_["small"] = kNoHost;
  EXPECT_TRUE(has_turn("c"));
}

TEST_F(UnderNova, HostsWhoseInstancesNovaCannotPlaceAreNamedAndTakeTurnsEverLessOften) {
  for (const std::string name : {"c", "d"}) {
    add_host(name, 100, name);
    add_instance(name, "of-" + name, 5);
  }
  start_with_the_turn_of_a(/*most_out=*/2);
  // The host that is without a turn, each time that it changes.
  auto watch = [&](int count) {
    std::vector<std::string> waiting;
    for (; count > 0; --count, rounds(1)) {
      for (const char* name : {"big", "small", "of-c", "of-d"}) endings_[name] = kNoHost;
      std::vector<std::string> without = {"a", "c", "d"};
      std::erase_if(without, [&](const std::string& name) { return has_turn(name); });
      if (without.size() == 1 && (waiting.empty() || waiting.back() != without.front()))
        waiting.push_back(without.front());
    }
    return waiting;
  };
  watch(25);
  const std::vector<std::string> in_half_an_hour = watch(900);
  ASSERT_GE(in_half_an_hour.size(), 4);
  EXPECT_LE(in_half_an_hour.size(), 12);
  EXPECT_THAT(held_up(), ElementsAre(in_half_an_hour.back()));
  EXPECT_THAT(cell_->status(in_half_an_hour.back())->awaits_nova(), HasSubstr("found no host"));
}

TEST_F(UnderNova, NoRoomIsHeldForAnInstanceThatNovaWillNotMove) {
  add_instance("b", "third", 5);
  add_host("c", 100, "c");
  nova_["c"] = {};
  nova_["a"].instances = {{"big", "big", "RESCUE"}, {"small", "small", "RESCUE"}};
  elect();
  drain("a");
  rounds();
  start_rollout();
  rounds();
  patch("c");
  rounds();
  EXPECT_TRUE(has_turn("b"));
}

TEST_F(UnderNova, AMoveThatNovaNeverBeginsIsNamedAndLetsTheNextGo) {
  start_with_the_turn_of_a();
  nova_["a"].instances.front() = {"big", "big", "MIGRATING", true, true};
  nova_["a"].migrations = {{nova_["a"].instances.front(), "running"}};
  rounds(100);
  EXPECT_THAT(held_up(), IsEmpty());
  EXPECT_THAT(asked_, ElementsAre("big"));

  nova_["a"].migrations.front().status = "accepted";
  rounds(40);
  EXPECT_THAT(held_up(), ElementsAre("a"));
  EXPECT_THAT(status().departures(0).problem(), HasSubstr("big there, as MIGRATING"));
  EXPECT_THAT(asked_, ElementsAre("big", "small"));
}

TEST_F(UnderNova, ARunningMoveIsNamedAndLetsTheNextGoOnlyOnceItStandsStill) {
  start_with_the_turn_of_a();
  nova_["a"].instances.front() = {"big", "big", "MIGRATING", true, true};
  nova_["a"].migrations = {{nova_["a"].instances.front(), "running"}};
  for (int i = 0; i < 10; ++i, rounds(30)) nova_["a"].migrations.front().updated_at += "+";
  EXPECT_THAT(held_up(), IsEmpty());
  EXPECT_THAT(asked_, ElementsAre("big"));
  rounds(200);
  EXPECT_THAT(held_up(), ElementsAre("a"));
  EXPECT_THAT(asked_, ElementsAre("big", "small"));
}

TEST_F(UnderNova, ARolloutPausesForATaskThatOutlastsItsMove) {
  start_with_the_turn_of_a();
  nova_["a"].instances.front() = {"big", "big", "MIGRATING", true, true};
  domain_leaves("big");
  add_vm("b", "big", 20);
  rounds(50);
  EXPECT_EQ(cell_->rollout().rollout().state(), v1::Rollout::STATE_RUNNING);
  rounds(15);
  EXPECT_THAT(cell_->rollout().rollout().paused_because(), HasSubstr("big on a, but it is on b"));
}

TEST_F(UnderNova, ACallThatAnOrderForbidsIsNotBegunAndOneUnderWayIsAwaited) {
  start_with_the_turn_of_a();
  ASSERT_TRUE(cell_->begin_nova_change(terms_, "a", NovaChange::kMove));
  EXPECT_FALSE(cell_->has_unwanted_nova_change());
  ASSERT_TRUE(cell_->pause_rollout("a test"));
  EXPECT_TRUE(cell_->has_unwanted_nova_change());
  cell_->end_nova_change(terms_, "a");
  EXPECT_FALSE(cell_->begin_nova_change(terms_, "a", NovaChange::kMove));

  ASSERT_TRUE(cell_->begin_nova_change(terms_, "b", NovaChange::kEnable));
  ASSERT_TRUE(cell_->cordon("b"));
  EXPECT_TRUE(cell_->has_unwanted_nova_change());
  cell_->end_nova_change(terms_, "b");
  EXPECT_FALSE(cell_->begin_nova_change(terms_, "b", NovaChange::kEnable));
  EXPECT_FALSE(cell_->has_unwanted_nova_change());
}

}  // namespace
}  // namespace pageferry::fleet
