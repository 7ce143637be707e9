// A VM's name is not its identity.

#include "base/move_id.h"
#include "fleet/testing.h"

namespace pageferry::fleet {
namespace {

// "db" is on its way from "a" to "b", and the other hosts have no room.
class Fate : public CellTest {
 protected:
  void begin(bool managed = false) {
    hosts_.clear();
    store_.Clear();
    cell_.reset();
    for (const char* host : {"a", "b"}) add_host(host, 100);
    for (const char* host : {"c", "d", "e"}) add_host(host, 0);
    boot("a", managed);
    elect();
    drain("a");
    move_ = migration("a", "db");
  }

  // A domain's QEMU is not attached.
  v1::Vm& boot(const std::string& host, bool managed = false) {
    add_vm(host, "db", 10);
    v1::Vm& vm = *hosts_[host].report.mutable_vms()->rbegin();
    vm.set_managed(managed);
    vm.set_pid(static_cast<int32_t>(vm.presence_id()));
    if (managed) vm.clear_presence_id();
    return vm;
  }

  v1::Vm& show_arriving() {
    v1::Migration& there = *hosts_["b"].report.add_migrations() = move_;
    there.set_role(v1::ROLE_DESTINATION);
    there.set_peer("a");
    v1::Vm& vm = boot("b");
    vm.set_state(v1::Vm::STATE_ARRIVING);
    pass();
    return vm;
  }

  // Its VMMs and its records, but not its kernel.
  void crash(const std::string& host) {
    hosts_[host].report.clear_vms();
    hosts_[host].report.clear_migrations();
    restart_agent(host);
  }

  v1::Migration& move_by_hand(const std::string& to, v1::Vm& vm) {
    v1::Migration& again = *hosts_["a"].report.add_migrations() = move_;
    again.set_id("by hand");
    again.set_peer(to);
    again.set_presence_id(vm.presence_id());
    vm.set_state(v1::Vm::STATE_LEAVING);
    return again;
  }

  int losses() {
    pass();
    return cell_->status("a")->losses_size();
  }

  v1::Migration move_;
};

TEST_F(Fate, NoNamesakePassesForAVmWhereverAndWheneverItIsBooted) {
  for (const char* host : {"a", "b", "c"}) {
    for (int kind = 0; kind < 16; ++kind) {
      bool is_later = kind & 1, was_seen = kind & 2, is_told = kind & 4, managed = kind & 8;
      begin(managed);
      if (was_seen) show_arriving();
      crash("a"), crash("b");
      if (is_told) hosts_["a"].ended.emplace_back(move_).set_outcome(v1::OUTCOME_UNKNOWN);
      if (is_later) elect();
      boot(host, managed);
      EXPECT_EQ(losses(), 1) << host << kind;
      elect();
      EXPECT_EQ(losses(), 1) << host << kind;
    }
  }
}

TEST_F(Fate, NorDoesADomainThatLibvirtMerelyLists) {
  for (bool stays_listed_at_source : {false, true}) {
    begin(/*managed=*/true);
    boot("b", /*managed=*/true);
    pass();
    migration("a", "db").set_outcome(v1::OUTCOME_UNKNOWN);
    hosts_["a"].report.mutable_vms(0)->set_state(v1::Vm::STATE_RUNNING);
    if (!stays_listed_at_source) hosts_["a"].report.clear_vms();
    EXPECT_EQ(losses(), 1) << stays_listed_at_source;
  }
}

TEST_F(Fate, NorDoesTheAttachedQemuThatItsOwnPostcopyHasLeft) {
  for (const char* host : {"a", "b"}) add_host(host, 100);
  boot("a").set_managed(true);
  elect();
  drain("a");
  migration("a", "db").set_outcome(v1::OUTCOME_UNKNOWN);
  hosts_["a"].report.mutable_vms(0)->set_state(v1::Vm::STATE_RUNNING);
  EXPECT_EQ(losses(), 1);
  while (moving().empty()) pass(50ms);
  EXPECT_EQ(losses(), 1);
}

TEST_F(Fate, NorDoesTheMoveOfANamesake) {
  for (int kind = 0; kind < 4; ++kind) {
    bool is_watched = kind & 1, is_told = kind & 2;
    begin();
    crash("a"), crash("b");
    v1::Migration& again = move_by_hand("b", boot("a"));
    if (is_watched) pass();
    tell_of_arrival("a", again);
    boot("b");
    again.set_outcome(is_told ? v1::OUTCOME_COMPLETED : v1::OUTCOME_UNKNOWN);
    hosts_["a"].report.clear_vms();
    EXPECT_EQ(losses(), 1) << kind;
  }
}

TEST_F(Fate, NorDoesAnEarlierDepartureOnARestoredDisk) {
  for (const char* to : {"b", "c"}) {
    begin();
    v1::Migration& old = hosts_["a"].ended.emplace_back(move_);
    old.set_id("long ago");
    old.set_peer(to);
    old.set_presence_id(hosts_["a"].report.vms(0).presence_id() + 1000);
    old.set_outcome(v1::OUTCOME_COMPLETED);
    crash("a");
    EXPECT_EQ(losses(), 1) << to;
  }
}

TEST_F(Fate, AMoveThatIsStillOpenOnARestoredDiskIsNoLossOfALaterDrain) {
  begin();
  v1::Migration& old = hosts_["a"].ended.emplace_back(move_);
  old.set_id("long ago");
  old.set_started_unix_ms(1);
  old.set_presence_id(move_.presence_id() + 1000);
  old.set_outcome(v1::OUTCOME_UNKNOWN);
  restart_agent("a");
  pass();
  end_move("a", "db");
  EXPECT_EQ(losses(), 0);
}

TEST_F(Fate, ALossIsTakenBackOnceItsSourceSaysThatItWasTakenOver) {
  begin();
  end_move("a", "db", v1::OUTCOME_LOST);
  ASSERT_EQ(losses(), 1);
  v1::Migration other = move_;
  other.set_id("another");
  for (const v1::Migration& completed : {other, move_}) {
    EXPECT_EQ(losses(), 1);
    (*hosts_["a"].report.add_migrations() = completed).set_outcome(v1::OUTCOME_COMPLETED);
  }
  EXPECT_EQ(losses(), 0);
}

TEST_F(Fate, AVmThatWasLeftPausedIsLostIfItsVmmGoesBeforeItIsResumed) {
  for (bool is_resumed : {false, true}) {
    begin();
    migration("a", "db").set_still_paused(true);
    hosts_["a"].report.mutable_vms(0)->set_obstacle("it is still paused");
    end_move("a", "db", v1::OUTCOME_FAILED);
    EXPECT_EQ(losses(), 0);
    if (is_resumed) hosts_["a"].report.mutable_vms(0)->clear_obstacle();
    pass(100ms);
    crash("a");
    EXPECT_EQ(losses(), is_resumed ? 0 : 1);
  }
}

TEST_F(Fate, ALossNamesItsDestinationWhicheverHostTellsOfItFirst) {
  begin();
  show_arriving();
  migration("b", "db").set_outcome(v1::OUTCOME_LOST);
  hosts_["b"].report.clear_vms();
  pass();
  end_move("a", "db", v1::OUTCOME_LOST);
  ASSERT_EQ(losses(), 1);
  EXPECT_EQ(cell_->status("a")->losses(0).lost_by(), "b");
}

class MoveThatNoReportHasHad : public Fate {
 protected:
  int losses_after_an_arrival(bool is_of_a_namesake) {
    for (const char* host : {"a", "b"}) add_host(host, 100);
    hosts_["a"].report.mutable_facts()->set_ties_ids_to_vmms(true);
    const uint32_t vmm = boot("a").presence_id() + (is_of_a_namesake ? 1 : 0);
    elect();
    v1::DrainRequest request;
    request.set_host("a");
    EXPECT_TRUE(cell_->drain(request));
    while (moving().empty()) pass(50ms);
    v1::Migration arrival = migration("a", "db");
    arrival.set_id(fmt::format("{:016x}", tie_to_vmm({0x7c9d'738b'c04d'd9c3}, vmm).value));
    crash("a"), crash("b");
    tell_of_arrival("a", arrival);
    return losses();
  }
};

TEST_F(MoveThatNoReportHasHad, IsKnownByItsDestinationsWord) {
  EXPECT_EQ(losses_after_an_arrival(/*is_of_a_namesake=*/false), 0);
}

TEST_F(MoveThatNoReportHasHad, IsNotTakenForThatOfANamesake) {
  EXPECT_EQ(losses_after_an_arrival(/*is_of_a_namesake=*/true), 1);
}

TEST_F(Fate, ADomainThatHasLeftSinceItsSourceRebootedIsANamesake) {
  for (bool is_since : {false, true}) {
    begin(/*managed=*/true);
    hosts_["a"].silent = true;
    pass(10s);
    hosts_["a"].booted = now_ - 5s;
    hosts_["a"].report.mutable_facts()->set_boot_id("second");
    v1::Migration& told = hosts_["a"].ended.emplace_back(move_);
    told.set_id("as QEMU has it");
    told.set_outcome(v1::OUTCOME_COMPLETED);
    told.set_started_unix_ms((now_ - (is_since ? 2s : 9s)).time_since_epoch() / 1ms);
    crash("a");
    EXPECT_EQ(losses(), is_since ? 1 : 0);
  }
}

TEST_F(Fate, WhoeverCallsASourceDeadHearsOfWhatWasOnItsWay) {
  for (bool forgets : {false, true}) {
    begin();
    hosts_["a"].silent = true;
    pass(kFleetSilence + 1s);
    auto answer = forgets ? cell_->forget("a") : cell_->uncordon("a", /*dead=*/true);
    ASSERT_EQ(answer->losses_size(), 1);
    EXPECT_EQ(answer->losses(0).vm(), "db");
  }
}

TEST_F(Fate, NorDoesAnEarlierArrival) {
  begin();
  end_move("a", "db");
  hosts_["b"].report.clear_vms();
  boot("a");
  while (moving().empty()) pass(50ms);
  crash("a"), crash("b");
  hosts_["a"].ended.clear();
  boot("b");
  elect();
  EXPECT_EQ(losses(), 1);
}

TEST_F(Fate, AFailureSaysNothingOfTheMoveThatFollowsAtOnce) {
  begin();
  migration("a", "db").set_outcome(v1::OUTCOME_FAILED);
  move_by_hand("b", *hosts_["a"].report.mutable_vms(0));
  pass();
  crash("a"), crash("b");
  EXPECT_EQ(losses(), 1);
}

TEST_F(Fate, ADrainAnswersForAMoveToAHostThatItDoesNotKnowByThatName) {
  for (bool completes : {false, true}) {
    begin();
    migration("a", "db").set_outcome(v1::OUTCOME_CANCELLED);
    move_by_hand("b.example", *hosts_["a"].report.mutable_vms(0));
    pass();
    if (completes) {
      migration("a", "db").set_outcome(v1::OUTCOME_COMPLETED);
      hosts_["a"].report.clear_vms();
    } else {
      crash("a");
    }
    EXPECT_EQ(losses(), completes ? 0 : 1);
    EXPECT_EQ(cell_->status("a")->state(), v1::HostStatus::STATE_DRAINED);
  }
}

TEST_F(Fate, OnlyAHostWhoseCertificateHasThatNameCanVouchForIt) {
  for (int kind = 0; kind < 16; ++kind) {
    bool has_name = kind & 1, is_that_move = kind & 2, is_later = kind & 4, is_stopped = kind & 8;
    begin();
    migration("a", "db").set_outcome(v1::OUTCOME_CANCELLED);
    v1::Migration move = move_by_hand("b.example", *hosts_["a"].report.mutable_vms(0));
    pass();
    cell_->note_names("b", {"b", has_name ? "B.example" : "c.example"});
    crash("a");
    if (is_later) {
      ASSERT_EQ(losses(), 1);
    }
    move.set_peer("b");
    move.set_arrived_stopped(is_stopped);
    if (!is_that_move) move.set_id("another");
    tell_of_arrival("a", move);
    bool is_proved = has_name && is_that_move;
    ASSERT_EQ(losses(), is_proved && !is_stopped ? 0 : 1) << kind;
    if (is_stopped) {
      EXPECT_EQ(cell_->status("a")->losses(0).arrived_stopped(), is_proved) << kind;
    }
  }
}

TEST_F(Fate, ADrainAnswersForAMoveThatBeganAndWasLostBetweenTwoPlanners) {
  for (const char* host : {"a", "b"}) add_host(host, 0);
  boot("a");
  elect();
  drain("a");
  move_.set_vm("db");
  move_.set_role(v1::ROLE_SOURCE);
  move_.set_started_unix_ms(now_.time_since_epoch() / 1ms);
  move_by_hand("b", *hosts_["a"].report.mutable_vms(0)).set_outcome(v1::OUTCOME_LOST);
  hosts_["a"].report.clear_vms();
  elect();
  EXPECT_EQ(losses(), 1);
}

TEST_F(Fate, ADrainAnswersForAMoveOfWhichOnlyItsDestinationTells) {
  for (const char* host : {"a", "b"}) add_host(host, 0);
  boot("a");
  elect();
  drain("a");
  v1::Migration& there = *hosts_["b"].report.add_migrations();
  there.set_id("by hand");
  there.set_vm("db");
  there.set_role(v1::ROLE_DESTINATION);
  there.set_peer("a");
  there.set_phase(v1::PHASE_POSTCOPY);
  there.set_started_unix_ms(now_.time_since_epoch() / 1ms);
  crash("a");
  elect();
  EXPECT_EQ(drain("a", false, 3600).state(), v1::HostStatus::STATE_DRAINING);
  there.set_outcome(v1::OUTCOME_LOST);
  EXPECT_EQ(losses(), 1);
  ASSERT_TRUE(cell_->uncordon("a"));
  drain("a");
  elect();
  EXPECT_EQ(losses(), 0);
}

TEST_F(Fate, ADrainNamesAVmThatWaitsForItsMemoryAndKeepsItsDeadline) {
  for (const char* host : {"a", "b"}) add_host(host, 0);
  v1::Migration& there = *hosts_["b"].report.add_migrations();
  there.set_id("by hand");
  there.set_vm("db");
  there.set_role(v1::ROLE_DESTINATION);
  there.set_peer("a");
  there.set_phase(v1::PHASE_POSTCOPY);
  elect();
  drain("a", false, 5);
  pass(6s);
  v1::HostStatus status = *cell_->status("a");
  EXPECT_TRUE(status.overdue());
  ASSERT_EQ(status.departures_size(), 1);
  EXPECT_EQ(status.departures(0).vm(), "db");
}

TEST_F(Fate, AMoveThatItsDestinationHasForgottenKeepsNoDoorOpen) {
  begin();
  migration("a", "db").set_phase(v1::PHASE_POSTCOPY);
  show_arriving();
  crash("b");
  pass();
  ASSERT_TRUE(cell_->cordon("b"));
  pass();
  EXPECT_TRUE(hosts_["b"].report.closed());
}

TEST_F(Fate, NobodyWaitsForADestinationThatWasCalledDeadBeforeItsSourceGaveUp) {
  for (bool forgets : {false, true}) {
    begin();
    hosts_["b"].silent = true;
    pass(kFleetSilence + 1s);
    ASSERT_TRUE(forgets ? cell_->forget("b") : cell_->uncordon("b", /*dead=*/true));
    pass();
    elect();
    end_move("a", "db", v1::OUTCOME_UNKNOWN);
    EXPECT_EQ(losses(), 1);
    EXPECT_TRUE(may_reboot("a")) << forgets;
  }
}

TEST_F(Fate, ADrainTellsOfAVmThatArrivedStoppedWhicheverHostSaysSo) {
  for (bool by_source : {false, true}) {
    begin();
    if (by_source) {
      migration("a", "db").set_arrived_stopped(true);
      end_move("a", "db");
    } else {
      move_.set_arrived_stopped(true);
      tell_of_arrival("a", move_);
      crash("a");
    }
    ASSERT_EQ(losses(), 1);
    elect();
    ASSERT_EQ(losses(), 1);
    EXPECT_EQ(cell_->status("a")->losses(0).lost_by(), "b");
  }
}

TEST_F(Fate, AVmIsSafeIfItsDestinationSaysSoThoughItHasGoneSince) {
  for (bool is_later : {false, true}) {
    begin();
    crash("a");
    if (is_later) {
      ASSERT_EQ(losses(), 1);
    }
    tell_of_arrival("a", move_);
    EXPECT_EQ(losses(), 0);
  }
}

TEST_F(Fate, OrIfTheVmmThatItArrivedInRunsIt) {
  begin();
  v1::Vm& there = show_arriving();
  migration("a", "db").set_outcome(v1::OUTCOME_UNKNOWN);
  hosts_["a"].report.clear_vms();
  EXPECT_EQ(losses(), 0);
  EXPECT_EQ(cell_->status("a")->state(), v1::HostStatus::STATE_DRAINING);
  there.set_state(v1::Vm::STATE_RUNNING);
  hosts_["b"].report.clear_migrations();
  EXPECT_EQ(losses(), 0);
  EXPECT_EQ(cell_->status("a")->state(), v1::HostStatus::STATE_DRAINED);
}

TEST_F(Fate, OrIfItsOwnVmmHasSentItElsewhere) {
  begin();
  hosts_["a"].report.clear_migrations();
  move_by_hand("c", *hosts_["a"].report.mutable_vms(0)).set_outcome(v1::OUTCOME_COMPLETED);
  hosts_["a"].report.clear_vms();
  elect();
  EXPECT_EQ(losses(), 0);
}

TEST_F(Fate, AVmThatIsRestartedBeforeItsMoveIsOrderedIsNotLost) {
  for (const char* host : {"a", "b"}) add_host(host, 100);
  boot("a");
  elect();
  v1::DrainRequest request;
  request.set_host("a");
  ASSERT_TRUE(cell_->drain(request));
  while (cell_->intent().claims().empty()) pass(50ms);
  hosts_["a"].report.clear_vms();
  boot("a");
  pass();
  end_move("a", "db");
  EXPECT_EQ(losses(), 0);
}

// QEMU's own migration is sending "db", and its source will not hear how that ends.
class UnheardEnd : public Fate {
 protected:
  void begin_by_qemu() {
    begin(/*managed=*/true);
    migration("a", "db").set_mover(v1::MOVER_QEMU);
  }

  bool& start_incoming_qemu() {
    hosts_["b"].report.clear_vms();
    return (*hosts_["b"].report.mutable_facts()->mutable_incoming_qemus())[boot("b", true).pid()];
  }
};

TEST_F(UnheardEnd, IsNoLossOnceTheQemuThatWaitedForTheDomainHasIt) {
  for (bool is_later : {false, true}) {
    begin_by_qemu();
    bool& has_arrived = start_incoming_qemu();
    pass();
    end_move("a", "db", v1::OUTCOME_UNKNOWN);
    if (is_later) elect();
    EXPECT_EQ(losses(), 0);
    EXPECT_EQ(cell_->status("a")->state(), v1::HostStatus::STATE_DRAINING);
    has_arrived = true;
    EXPECT_EQ(losses(), 0);
    EXPECT_EQ(cell_->status("a")->state(), v1::HostStatus::STATE_DRAINED);
  }
}

TEST_F(UnheardEnd, IsALossIfThatNeverHasIt) {
  for (bool is_later : {false, true}) {
    begin_by_qemu();
    start_incoming_qemu();
    pass();
    end_move("a", "db", v1::OUTCOME_UNKNOWN);
    if (is_later) elect();
    pass(10s);
    EXPECT_EQ(losses(), 1);
  }
}

TEST_F(UnheardEnd, IsALossThoughAnotherQemuTakesANamesakeFromAStream) {
  for (bool was_seen : {false, true}) {
    begin_by_qemu();
    if (was_seen) start_incoming_qemu();
    pass();
    migration("a", "db").set_phase(v1::PHASE_HANDOVER);
    bool& has_arrived = start_incoming_qemu();
    pass();
    has_arrived = true;
    end_move("a", "db", v1::OUTCOME_UNKNOWN);
    EXPECT_EQ(losses(), 1);
  }
}

TEST_F(UnheardEnd, IsNoLossIfAQemuThatIsJustOlderThanTheMoveHasTheDomain) {
  for (const Duration lead : {2s, -2s, 120s}) {
    for (const bool is_heard_later : {false, true}) {
      begin_by_qemu();
      hosts_["b"].clock_ahead = 1h;
      const Instant began = now_;
      migration("a", "db").set_started_unix_ms(began.time_since_epoch() / 1ms);
      pass(3s);
      migration("a", "db").set_phase(v1::PHASE_HANDOVER);
      if (is_heard_later) end_move("a", "db", v1::OUTCOME_UNKNOWN);
      start_incoming_qemu() = true;
      auto& since = *hosts_["b"].report.mutable_facts()->mutable_incoming_since_unix_ms();
      since[hosts_["b"].report.vms(0).pid()] = (began + 1h - lead).time_since_epoch() / 1ms;
      if (!is_heard_later) end_move("a", "db", v1::OUTCOME_UNKNOWN);
      EXPECT_EQ(losses(), lead == 2s ? 0 : 1) << lead / 1s << " s, " << is_heard_later;
    }
  }
}

// The source says that QEMU's own migration has completed, and the destination has yet to.
class CompletedByQemu : public UnheardEnd {
 protected:
  void complete(bool in_postcopy, bool was_seen = true) {
    begin_by_qemu();
    if (was_seen) start_incoming_qemu();
    pass();
    migration("a", "db").set_used_qemus_postcopy(in_postcopy);
    migration("a", "db").set_outcome(v1::OUTCOME_COMPLETED);
    pass();
    hosts_["a"].report.clear_vms();
    pass();
  }

  bool is_drained() { return cell_->status("a")->state() == v1::HostStatus::STATE_DRAINED; }
};

TEST_F(CompletedByQemu, PostcopyIsALossIfTheWaitingQemuGoes) {
  for (bool fails_over : {false, true}) {
    complete(/*in_postcopy=*/true);
    EXPECT_FALSE(is_drained());
    hosts_["b"].report.clear_vms();
    if (fails_over) elect();
    EXPECT_EQ(losses(), 1);
  }
}

// An agent lists a domain as running when neither its QEMU nor libvirtd answers.
TEST_F(CompletedByQemu, PostcopyIsALossThoughTheSourceListsItsDyingQemuAsRunning) {
  begin_by_qemu();
  start_incoming_qemu();
  pass();
  migration("a", "db").set_used_qemus_postcopy(true);
  migration("a", "db").set_outcome(v1::OUTCOME_COMPLETED);
  hosts_["b"].report.clear_vms();
  pass();
  hosts_["a"].report.mutable_vms(0)->set_state(v1::Vm::STATE_RUNNING);
  hosts_["a"].report.mutable_vms(0)->set_obstacle("it is libvirt's");
  pass(100ms);
  hosts_["a"].report.clear_vms();
  EXPECT_EQ(losses(), 1);
}

TEST_F(CompletedByQemu, PostcopyIsNoLossOnceLibvirtdOrQemuSaysThatItHasArrived) {
  for (int kind = 0; kind < 4; ++kind) {
    complete(/*in_postcopy=*/true);
    if (kind & 1) pass(1min);
    v1::Report& there = hosts_["b"].report;
    if (kind & 2) there.mutable_vms(0)->set_paused(false);
    if (!(kind & 2)) there.mutable_facts()->mutable_incoming_qemus()->begin()->second = true;
    EXPECT_EQ(losses(), 0) << kind;
    EXPECT_TRUE(is_drained()) << kind;
  }
}

TEST_F(CompletedByQemu, TheSourceIsBelievedAfterPrecopyOrIfNoQemuWasSeenToWait) {
  for (bool in_postcopy : {false, true}) {
    complete(in_postcopy, /*was_seen=*/!in_postcopy);
    hosts_["b"].report.clear_vms();
    EXPECT_EQ(losses(), 0);
    EXPECT_TRUE(is_drained());
  }
}

// A move by hand begins and is lost between two planners.
TEST_F(Fate, AForgottenMoveIsNotJudgedByAnOldReportOfItsDestination) {
  begin();
  hosts_["b"].silent = true;
  tell_of_arrival("a", move_);
  crash("a");
  pass();
  EXPECT_EQ(cell_->status("a").value().losses_size(), 0);
  hosts_["b"].silent = false;
  EXPECT_EQ(losses(), 0);
  pass();
  EXPECT_EQ(cell_->status("a").value().state(), v1::HostStatus::STATE_DRAINED);
}

TEST_F(Fate, AReportThatWasHeldUpShowsNoHostToBeDrained) {
  for (const char* host : {"a", "b", "c"}) add_host(host, 0);
  elect();
  ASSERT_TRUE(cell_->cordon("a"));
  pass();
  v1::Report held_up = hosts_["a"].report;
  hosts_["a"].silent = true;
  pass(5s);
  drain("a");
  for (uint64_t number : {held_up.number() + 1, uint64_t{1}}) {
    held_up.set_number(number);
    cell_->handle_report("a", held_up, now_);
    EXPECT_EQ(cell_->status("a").value().state(), v1::HostStatus::STATE_DRAINING);
  }
  hosts_["a"].silent = false;
  pass();
  EXPECT_EQ(cell_->status("a").value().state(), v1::HostStatus::STATE_DRAINED);
}

TEST_F(Fate, ARolloutPausesForAVmThatAMoveByHandKeeps) {
  for (const char* host : {"a", "b", "c"}) add_host(host, 0);
  v1::Vm& vm = boot("a");
  elect();
  start_plain_rollout();
  move_.set_vm("db");
  move_.set_role(v1::ROLE_SOURCE);
  move_by_hand("b", vm).set_standstill(v1::STANDSTILL_AWAITS_OPERATOR);
  pass();
  EXPECT_THAT(cell_->rollout().rollout().paused_because(), testing::HasSubstr("db runs nowhere"));
}

TEST_F(Fate, AnEarlierMoveCountsIfItsDestinationStillWaitsForASourceThatHasCrashed) {
  for (int kind = 0; kind < 4; ++kind) {
    const bool is_awaited = kind % 2 == 0;
    hosts_.clear();
    store_.Clear();
    cell_.reset();
    for (const char* host : {"a", "b", "c", "d", "e"}) add_host(host, 0);
    elect();
    hosts_["a"].silent = true;
    v1::Migration& move = hosts_["a"].ended.emplace_back();
    move.set_id("by hand");
    move.set_vm("db");
    move.set_started_unix_ms(now_.time_since_epoch() / 1ms);
    move.set_role(v1::ROLE_DESTINATION);
    move.set_peer("a");
    move.set_phase(v1::PHASE_POSTCOPY);
    if (is_awaited) *hosts_["b"].report.add_migrations() = move;
    move.set_role(v1::ROLE_SOURCE);
    move.set_peer("b");
    move.set_outcome(v1::OUTCOME_UNKNOWN);
    hosts_["b"].silent = kind >= 2;
    pass(5s);
    drain("a");
    start_plain_rollout();
    pass(2min);
    restart_agent("a");
    pass();
    hosts_["b"].silent = false;
    EXPECT_EQ(losses(), is_awaited ? 1 : 0) << kind;
    EXPECT_EQ(cell_->rollout().rollout().moves_failed(), is_awaited ? 1 : 0) << kind;
    EXPECT_EQ(cell_->rollout().rollout().paused_because().contains("lost"), is_awaited) << kind;
  }
}

TEST_F(Fate, AVmThatHasGoneWithASourceInServiceIsNamedToo) {
  for (bool is_called_dead : {true, false}) {
    hosts_.clear();
    store_.Clear();
    cell_.reset();
    for (const char* host : {"a", "b", "c"}) add_host(host, 0);
    elect();
    hosts_["a"].silent = true;
    v1::Migration& move = *hosts_["b"].report.add_migrations();
    move.set_id("by hand");
    move.set_vm("db");
    move.set_role(v1::ROLE_DESTINATION);
    move.set_peer("a");
    move.set_phase(v1::PHASE_POSTCOPY);
    for (const char* host : {"a", "b", "c"}) ASSERT_TRUE(is_called_dead || cell_->cordon(host));
    pass(5s);
    start_plain_rollout();
    if (is_called_dead) {
      EXPECT_EQ(cell_->uncordon("a", /*dead=*/true).value().losses_size(), 1);
    }
    pass();
    EXPECT_THAT(cell_->show_rollout().rollout().paused_because(), testing::HasSubstr("db from a"));
    ASSERT_TRUE(cell_->resume_rollout());
    pass();
    EXPECT_NE(cell_->rollout().rollout().state(), v1::Rollout::STATE_PAUSED);
  }
}

// "db" is moved by hand, and a rollout waits only for "e".
class MoveByHand : public Fate {
 protected:
  void reach(v1::Phase phase, bool managed = false) {
    hosts_.clear();
    store_.Clear();
    cell_.reset();
    for (const char* host : {"a", "b", "c", "d", "e"}) add_host(host, 100);
    v1::Vm& vm = boot("a", managed);
    elect();
    for (const char* host : {"a", "b", "c", "d"}) ASSERT_TRUE(cell_->cordon(host));
    move_.set_id("by hand");
    move_.set_vm("db");
    move_.set_role(v1::ROLE_SOURCE);
    move_.set_phase(phase);
    move_.set_started_unix_ms(now_.time_since_epoch() / 1ms);
    move_ = move_by_hand("b", vm);
    show_arriving();
    start_plain_rollout();
  }

  void lose_power(const std::string& host) {
    hosts_[host].report.mutable_facts()->set_boot_id("second");
    crash(host);
    hosts_[host].silent = true;
    if (host == "a" && !hosts_["b"].report.migrations().empty())
      migration("b", "db").set_waiting_for("the agent on a");
    pass(5s);
  }

  v1::Rollout::State end_rollout() {
    EXPECT_TRUE(cell_->cordon("e"));
    pass();
    return cell_->show_rollout().rollout().state();
  }
};

TEST_F(MoveByHand, ThatHasGoneWithBothHostsPausesARollout) {
  for (int kind = 0; kind < 16; ++kind) {
    // Neither host is heard while precopy ends.
    reach(kind & 1 ? v1::PHASE_PRECOPY : v1::PHASE_POSTCOPY);
    lose_power("b"), lose_power("a");
    if (kind & 2) elect();
    if (kind & 4) {
      EXPECT_EQ(cell_->uncordon("a", /*dead=*/true).value().losses_size(), 1) << kind;
      ASSERT_TRUE(cell_->cordon("a"));
    }
    if (kind & 8) restart_agent("a");
    pass();
    EXPECT_EQ(end_rollout(), v1::Rollout::STATE_PAUSED) << kind;
    ASSERT_TRUE(cell_->resume_rollout());
    EXPECT_EQ(end_rollout(), v1::Rollout::STATE_DONE) << kind;
  }
}

TEST_F(MoveByHand, ThatItsSourceHasForgottenPausesARolloutOnce) {
  for (bool was_seen : {true, false}) {
    reach(was_seen ? v1::PHASE_POSTCOPY : v1::PHASE_PRECOPY);
    lose_power("a");
    migration("b", "db").set_phase(v1::PHASE_POSTCOPY);
    restart_agent("a");
    pass();
    EXPECT_THAT(cell_->show_rollout().rollout().paused_because(), testing::HasSubstr("db from a"));
    ASSERT_TRUE(cell_->resume_rollout());
    EXPECT_EQ(end_rollout(), v1::Rollout::STATE_DONE);
  }
}

TEST_F(MoveByHand, WhoseSourceLosesPowerAndItsDiskInTheHandoverPausesARolloutOnce) {
  for (int kind = 0; kind < 3; ++kind) {
    reach(v1::PHASE_PRECOPY);
    if (kind == 1) hosts_["b"].silent = true;  // It is heard only once the source is back.
    lose_power("a");
    migration("b", "db").set_phase(v1::PHASE_HANDOVER);
    pass();
    if (kind == 2) lose_power("b"), restart_agent("b");
    restart_agent("a");
    pass();
    hosts_["b"].silent = false;
    pass(5s);
    EXPECT_THAT(cell_->show_rollout().rollout().paused_because(), testing::HasSubstr("db from a"))
        << kind;
    ASSERT_TRUE(cell_->resume_rollout());
    EXPECT_EQ(end_rollout(), v1::Rollout::STATE_DONE) << kind;
  }
}

TEST_F(MoveByHand, ThatFailsUnheardInTheHandoverPausesNoRolloutWhileItsVmRunsOn) {
  reach(v1::PHASE_PRECOPY);
  hosts_["a"].silent = true;
  migration("b", "db").set_phase(v1::PHASE_HANDOVER);
  migration("b", "db").set_waiting_for("the agent on a");
  pass(5s);
  // The agent comes back without its record of the move.
  hosts_["a"].report.clear_migrations();
  hosts_["a"].report.mutable_vms(0)->set_state(v1::Vm::STATE_RUNNING);
  restart_agent("a");
  pass(5s);
  EXPECT_EQ(end_rollout(), v1::Rollout::STATE_DONE);
}

TEST_F(MoveByHand, FailsALaterDrainOnceItsDestinationIsBackWithoutIt) {
  reach(v1::PHASE_POSTCOPY);
  lose_power("a"), lose_power("b");
  drain("a");
  pass(2min);
  hosts_["a"].ended.emplace_back(move_).set_outcome(v1::OUTCOME_UNKNOWN);
  restart_agent("a");
  pass();
  EXPECT_EQ(cell_->status("a").value().state(), v1::HostStatus::STATE_DRAINING);
  restart_agent("b");
  EXPECT_EQ(losses(), 1);
}

TEST_F(MoveByHand, PausesARolloutThoughItsSourceFellSilentLongBeforeItsDestination) {
  reach(v1::PHASE_PRECOPY);
  hosts_["a"].silent = true;
  pass(2min);
  lose_power("b");
  for (const char* host : {"b", "a"}) {
    ASSERT_TRUE(cell_->uncordon(host, /*dead=*/true) && cell_->cordon(host));
    pass();
  }
  EXPECT_EQ(end_rollout(), v1::Rollout::STATE_PAUSED);
  EXPECT_TRUE(cell_->intent().claims().empty());
}

TEST_F(MoveByHand, ThatItsDestinationHasGivenUpIsNotClaimedWhenThatFallsSilentToo) {
  reach(v1::PHASE_PRECOPY);
  hosts_["a"].silent = true;
  pass(5s);
  migration("b", "db").set_outcome(v1::OUTCOME_FAILED);
  pass();
  lose_power("b");
  EXPECT_EQ(end_rollout(), v1::Rollout::STATE_DONE);
}

TEST_F(MoveByHand, OfADomainDoesNotHoldItsDestinationUntilItsSourceIsBack) {
  for (bool has_arrived : {true, false}) {
    reach(v1::PHASE_POSTCOPY, /*managed=*/true);
    hosts_["a"].silent = true;
    if (has_arrived) tell_of_arrival("a", move_);
    migration("b", "db").set_outcome(has_arrived ? v1::OUTCOME_COMPLETED : v1::OUTCOME_FAILED);
    hosts_["b"].report.clear_vms();
    pass();
    elect();
    if (!has_arrived) pass(1min);
    EXPECT_EQ(drain("b").state(), v1::HostStatus::STATE_DRAINED) << has_arrived;
  }
}

TEST_F(MoveByHand, ThatIsStillInPrecopyPausesNoRollout) {
  reach(v1::PHASE_PRECOPY);
  hosts_["a"].silent = true;
  pass(5s);
  EXPECT_EQ(end_rollout(), v1::Rollout::STATE_DONE);
}

TEST_F(MoveByHand, ThatANewPlannerKnowsOnlyFromItsDestinationIsNotTakenForAnEarlierOne) {
  reach(v1::PHASE_PRECOPY);
  hosts_["a"].silent = true;
  migration("b", "db").set_phase(v1::PHASE_POSTCOPY);
  v1::Migration& earlier = hosts_["a"].ended.emplace_back(move_);
  earlier.set_id("earlier");
  earlier.set_started_unix_ms(1);
  earlier.set_outcome(v1::OUTCOME_LOST);
  elect();
  drain("a");
  restart_agent("a");
  pass();
  hosts_["b"].report.clear_migrations();
  end_move("a", "db");
  EXPECT_EQ(losses(), 0);
  EXPECT_EQ(cell_->status("a").value().state(), v1::HostStatus::STATE_DRAINED);
}

// The claim used to note an empty boot id, so the source seemed to have rebooted.
TEST_F(MoveByHand, ThatFailsIsNoLossThoughItsSourceWasUnheardWhenItWasClaimed) {
  reach(v1::PHASE_PRECOPY);
  hosts_["a"].silent = true;
  migration("b", "db").set_phase(v1::PHASE_POSTCOPY);
  elect();
  drain("a");
  ASSERT_EQ(cell_->intent().claims_size(), 1);
  restart_agent("a");
  pass();
  hosts_["b"].report.clear_migrations();
  hosts_["b"].report.clear_vms();
  end_move("a", "db", v1::OUTCOME_FAILED);
  EXPECT_EQ(losses(), 0);
}

TEST_F(MoveByHand, ThatHasArrivedIsSafeThoughItsSourceToldOfPostcopyLast) {
  reach(v1::PHASE_PRECOPY);
  migration("a", "db").set_phase(v1::PHASE_POSTCOPY);
  migration("b", "db").set_outcome(v1::OUTCOME_COMPLETED);
  pass();
  lose_power("a");
  EXPECT_EQ(end_rollout(), v1::Rollout::STATE_DONE);
  pass(1min);
  EXPECT_TRUE(cell_->intent().claims().empty());
}

TEST_F(Fate, ACordonDoesNotWaitForAMoveWhoseSourceIsSilent) {
  begin();
  migration("a", "db").set_phase(v1::PHASE_PREPARE);
  pass();
  ASSERT_TRUE(cell_->cordon("b"));
  pass();
  EXPECT_FALSE(hosts_["b"].report.closed());
  hosts_["a"].silent = true;
  pass(kFleetSilence + 1s);
  EXPECT_TRUE(hosts_["b"].report.closed());
}

TEST_F(Fate, AHandoverThatItsDestinationHasForgottenKeepsThatFromItsReboot) {
  begin();
  migration("a", "db").set_phase(v1::PHASE_HANDOVER);
  pass(2min);
  EXPECT_FALSE(may_reboot("b"));
}

TEST_F(Fate, AMoveThatNeverComesPutsARebootOffForOnlyAMinute) {
  for (bool managed : {false, true}) {
    hosts_.clear();
    store_.Clear();
    cell_.reset();
    for (const char* host : {"a", "b", "c"}) add_host(host, 100);
    elect();
    move_.set_vm("db");
    move_.set_role(v1::ROLE_SOURCE);
    move_by_hand("b", boot("a", managed));
    pass();
    EXPECT_FALSE(may_reboot("b"));
    pass(1min);
    EXPECT_TRUE(may_reboot("b")) << managed;
  }
}

TEST_F(Fate, NoSingleWrongClockHidesALoss) {
  for (int kind = 0; kind < 6; ++kind) {
    const bool is_rollout = kind % 2 == 1;
    hosts_.clear();
    store_.Clear();
    cell_.reset();
    clock_ahead_ = 0s;
    for (const char* host : {"a", "b"}) add_host(host, 0);
    boot("a");
    elect();
    v1::RolloutPlan plan;
    plan.set_name("june");
    plan.set_max_out_per_cell(1);
    plan.set_max_out_per_rack(1);
    plan.set_max_failures(3);
    plan.set_max_fault_p99_ms(50);
    if (is_rollout) {
      ASSERT_TRUE(cell_->start_rollout(plan));
    } else {
      drain("a");
    }
    pass(2s);
    if (kind / 2 == 0) hosts_["a"].clock_ahead = -10min;
    move_.set_vm("db");
    move_.set_role(v1::ROLE_SOURCE);
    move_.set_started_unix_ms((now_ + hosts_["a"].clock_ahead).time_since_epoch() / 1ms);
    move_by_hand("b", *hosts_["a"].report.mutable_vms(0)).set_outcome(v1::OUTCOME_LOST);
    hosts_["a"].report.clear_vms();
    if (kind / 2 == 1) hosts_["a"].clock_ahead = 10min;
    if (kind / 2 == 2) clock_ahead_ = -10min;
    elect();
    if (is_rollout) {
      EXPECT_THAT(cell_->rollout().rollout().paused_because(), testing::HasSubstr("LOST")) << kind;
    } else {
      EXPECT_EQ(losses(), 1) << kind;
    }
  }
}

TEST_F(UnheardEnd, IsNoLossEitherIfItsSourceHasGoneDown) {
  begin_by_qemu();
  bool& has_arrived = start_incoming_qemu();
  pass();
  hosts_["a"].silent = has_arrived = true;
  pass(10s);
  hosts_["a"].report.mutable_facts()->set_boot_id("second");
  crash("a");
  EXPECT_EQ(losses(), 0);
}

}  // namespace
}  // namespace pageferry::fleet
