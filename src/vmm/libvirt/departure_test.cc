#include <gmock/gmock.h>

#include "vmm/libvirt/test_domain.h"

namespace pageferry::libvirt {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class Leaving : public testing::Test, protected TestDomain {
 protected:
  Leaving() : TestDomain(/*incoming=*/false) {}

  void forget() {
    to_libvirt.clear();
    to_qemu.clear();
  }
  void migrate(Lines capabilities = {}) {
    capabilities.emplace_back("pause-before-switchover");
    set_capabilities(capabilities);
    command("getfd", {{"fdname", "migrate"}});
    forget();
    command("migrate", {{"uri", "fd:migrate"}});
  }
  void run_to_precopy(Lines capabilities = {}) {
    migrate(std::move(capabilities));
    agent_says(PAGEFERRY_PHASE_COPYING);
    forget();
  }
  void pause() {
    pause_has_begun = true;
    for (const char* status : {"setup", "active", "pre-switchover"}) qemu_shows(status);
  }
  void offer(bool with_postcopy) {
    pause();
    command("migrate-continue");
    for (const char* status : {"device", "completed"}) qemu_shows(status);
    agent_says(PAGEFERRY_PHASE_OFFERED, with_postcopy);
  }
  void run_to_offer(bool with_postcopy = false) {
    run_to_precopy({"postcopy-ram"});
    offer(with_postcopy);
    forget();
  }
  // As libvirt does when the move has failed at the destination.
  void resume_and_end_job() {
    command("cont");
    set_capabilities({});
  }
  Json report() {
    command("query-migrate");
    return last_reply["return"];
  }
  bool wants_vm() const { return (orders.flags & PAGEFERRY_WANT_VM) != 0; }
};

TEST_F(Leaving, LibvirtHearsOfTheSecondPassHoweverShortItWas) {
  run_to_precopy();
  for (unsigned done : {3, 7}) {
    progress.figures.passes = done;
    agent_says(PAGEFERRY_PHASE_COPYING);
  }
  EXPECT_THAT(passes, ElementsAre(1, 2, 4, 8));
}

TEST_F(Leaving, ADomainThatComesBackAfterLibvirtsContWasRefusedIsRun) {
  run_to_offer();
  agent_says(PAGEFERRY_PHASE_HANDED_OVER);
  resume_and_end_job();
  EXPECT_THAT(to_qemu, IsEmpty());
  agent_says(PAGEFERRY_PHASE_FAILING);
  agent_says(PAGEFERRY_PHASE_STAYED);
  EXPECT_THAT(to_qemu, testing::Contains(testing::EndsWith("cont")));
}

TEST_F(Leaving, LibvirtHearsOfTheSaveOnlyOnceTheStateWouldOutliveQemu) {
  keeps_state_at_once = false;
  run_to_precopy();
  pause();
  command("migrate-continue");
  for (const char* status : {"device", "completed"}) qemu_shows(status);
  EXPECT_EQ(to_libvirt.back(), "device");
  EXPECT_FALSE(logged.contains("is saved"));
  dialogue.handle_saved();
  EXPECT_EQ(to_libvirt.back(), "completed");
  EXPECT_TRUE(logged.contains("is saved"));
}

TEST_F(Leaving, TheDisksAreNotTakenWhileTheOfferStands) {
  run_to_offer();
  command("blockdev-set-active");
  EXPECT_THAT(to_libvirt, ElementsAre("blockdev-set-active ok"));
  EXPECT_THAT(to_qemu, IsEmpty());
  agent_says(PAGEFERRY_PHASE_STAYED);
  command("blockdev-set-active");
  EXPECT_THAT(to_qemu, ElementsAre("blockdev-set-active"));
}

TEST_F(Leaving, ADomainThatStayedWithoutItsDisksTakesThemBeforeItChangesOne) {
  run_to_offer();
  agent_says(PAGEFERRY_PHASE_STAYED);
  disks = fail("busy");
  command("block_resize");
  EXPECT_THAT(to_qemu, IsEmpty());
  disks = {};
  command("block_resize");
  EXPECT_TRUE(has_disks);
  EXPECT_THAT(to_qemu, ElementsAre("block_resize"));
}

TEST_F(Leaving, OrBeforeItIsSaved) {
  run_to_offer();
  agent_says(PAGEFERRY_PHASE_STAYED);
  Json off = {{"capability", "pause-before-switchover"}, {"state", false}};
  command("migrate-set-capabilities", {{"capabilities", Json::array({off})}});
  forget();
  disks = fail("busy");
  command("migrate", {{"uri", "fd:save"}});
  command("human-monitor-command");
  EXPECT_THAT(to_qemu, IsEmpty());
  disks = {};
  command("migrate", {{"uri", "fd:save"}});
  EXPECT_TRUE(has_disks);
  EXPECT_THAT(to_qemu, ElementsAre("migrate"));
}

TEST_F(Leaving, ASettingThatQemuRefusesDoesNotCount) {
  command("migrate-set-parameters", {{"downtime-limit", 10U}});
  qemus_reply = failure("no");
  command("migrate-set-parameters", {{"downtime-limit", 3'000'000U}});
  set_capabilities({"auto-converge"});
  qemus_reply = success();
  run_to_precopy();
  EXPECT_EQ(orders.max_downtime_ms, 10);
  EXPECT_EQ(orders.flags, 0);
}

TEST_F(Leaving, LibvirtGoesOnOnceTheVmIsSavedAndCanStillAbort) {
  run_to_precopy();
  pause();
  command("migrate-continue");
  for (const char* status : {"device", "completed"}) qemu_shows(status);
  EXPECT_EQ(report()["status"], "completed");
  command("migrate_cancel");
  EXPECT_EQ(orders.flags, PAGEFERRY_WANT_VM_UNLESS_WHOLE);
  EXPECT_THAT(to_libvirt, Not(Contains("migrate_cancel ok")));
  agent_says(PAGEFERRY_PHASE_FAILING);
  EXPECT_THAT(to_libvirt, Contains("migrate_cancel ok"));
  EXPECT_TRUE(wants_vm());
}

TEST_F(Leaving, ButNotIfTheOfferOfTheWholeVmHasOvertakenTheAbort) {
  run_to_precopy();
  pause();
  command("migrate-continue");
  for (const char* status : {"device", "completed"}) qemu_shows(status);
  command("migrate_cancel");
  agent_says(PAGEFERRY_PHASE_OFFERED);
  EXPECT_THAT(to_libvirt, Contains("migrate_cancel failed"));
  EXPECT_FALSE(wants_vm());
}

TEST_F(Leaving, LooksToLibvirtLikeQemusOwnPrecopy) {
  migrate();
  agent_says(PAGEFERRY_PHASE_COPYING);
  EXPECT_THAT(to_qemu, ElementsAre());
  progress.figures.transferred_bytes = 1;
  agent_says(PAGEFERRY_PHASE_COPYING);
  offer(false);
  EXPECT_THAT(to_libvirt, ElementsAre("setup", "migrate ok", "active", "pre-switchover",
                                      "migrate-continue ok", "device", "completed"));
  EXPECT_THAT(to_qemu, ElementsAre("closefd", "migrate-continue"));
  EXPECT_STREQ(orders.destination, "10.0.0.2");
  EXPECT_EQ(orders.flags, 0);

  EXPECT_TRUE(is_prepared);
  agent_says(PAGEFERRY_PHASE_COMPLETED);
  EXPECT_FALSE(is_prepared);
}

TEST_F(Leaving, LibvirtsEndingItsJobDecidesNothingOnceTheWholeVmIsOffered) {
  run_to_offer();
  set_capabilities({});
  EXPECT_THAT(to_qemu, ElementsAre("migrate-set-capabilities"));
  EXPECT_FALSE(wants_vm());
  agent_says(PAGEFERRY_PHASE_COMPLETED);
  EXPECT_THAT(to_qemu, Contains("quit"));
}

TEST_F(Leaving, SuchAnUndecidedVmIsNeitherSavedNorMovedAndOnlyRunningItKeepsIt) {
  run_to_offer();
  set_capabilities({});
  forget();
  command("migrate", {{"uri", "fd:save"}});
  EXPECT_THAT(to_libvirt, ElementsAre("migrate failed"));
  EXPECT_FALSE(wants_vm());
  command("cont");
  EXPECT_TRUE(wants_vm());
}

TEST_F(Leaving, PostcopyIsOnlyAllowedUntilLibvirtStartsIt) {
  run_to_precopy({"postcopy-ram"});
  EXPECT_EQ(orders.flags, PAGEFERRY_ALLOW_POSTCOPY);
  command("migrate-start-postcopy");
  EXPECT_EQ(orders.flags, PAGEFERRY_ALLOW_POSTCOPY | PAGEFERRY_START_POSTCOPY);
  offer(true);
  agent_says(PAGEFERRY_PHASE_HANDED_OVER, true);
  EXPECT_EQ(to_libvirt.back(), "postcopy-active");
  command("migrate-pause");
  EXPECT_EQ(to_libvirt.back(), "migrate-pause failed");
  agent_says(PAGEFERRY_PHASE_COMPLETED, true);
  EXPECT_EQ(to_libvirt.back(), "completed");
}

TEST_F(Leaving, WithVhostUserTheOrderOfPostcopySlowsTheGuestInstead) {
  uses_vhost_user = true;
  run_to_precopy({"postcopy-ram"});
  EXPECT_EQ(orders.flags, 0);
  command("migrate-start-postcopy");
  EXPECT_EQ(orders.flags, PAGEFERRY_ALLOW_THROTTLE);
}

TEST_F(Leaving, LibvirtHearsOfPostcopyOnlyWhenTheVmCannotComeBack) {
  progress.figures.remaining_bytes = 5;
  run_to_precopy({"postcopy-ram"});
  offer(true);
  EXPECT_EQ(to_libvirt.back(), "completed");
  EXPECT_EQ(report()["ram"]["remaining"], 5);
  set_capabilities({});
  EXPECT_TRUE(wants_vm()) << "libvirt has given up, and cannot have finished at the destination";
  agent_says(PAGEFERRY_PHASE_STAYED, true);
  EXPECT_THAT(to_libvirt, Not(Contains("postcopy-active")));
}

TEST_F(Leaving, ARestartedAgentDoesNotTakePostcopyBack) {
  run_to_offer(true);
  for (auto phase : {PAGEFERRY_PHASE_HANDED_OVER, PAGEFERRY_PHASE_OFFERED}) agent_says(phase, true);
  command("cont");
  EXPECT_THAT(to_libvirt, ElementsAre("postcopy-active", "cont failed"));
}

TEST_F(Leaving, TheEndOfAPostcopyIsToldAgainUntilLibvirtEndsThisCopy) {
  run_to_offer(true);
  agent_says(PAGEFERRY_PHASE_COMPLETED, true);
  forget();
  for (int i = 0; i < 4; ++i) wait(500ms);
  EXPECT_THAT(to_libvirt, ElementsAre("completed", "completed"));
}

TEST_F(Leaving, QemusOwnConnectionNamesTheDestinationToo) {
  set_capabilities({"postcopy-ram"});
  forget();
  command("migrate", {{"uri", "tcp:beta:49152"}});
  agent_says(PAGEFERRY_PHASE_COPYING);
  EXPECT_STREQ(orders.destination, "10.0.0.2");
  EXPECT_THAT(to_qemu, IsEmpty());
}

TEST_F(Leaving, CapabilitiesThatOnlyTuneQemusOwnStreamAreNotShownToLibvirt) {
  Json events = {{"capability", "events"}};
  qemus_reply =
      success({{{"capability", "postcopy-preempt"}}, events, {{"capability", "switchover-ack"}}});
  command("query-migrate-capabilities");
  EXPECT_EQ(last_reply["return"], Json::array({events}));
}

TEST_F(Leaving, AUriThatIsNotKnownIsNotTheUsersChoice) {
  set_capabilities({"pause-before-switchover"});
  forget();
  command("migrate", {{"channels", Json::array()}});
  EXPECT_THAT(to_qemu, ElementsAre("query-migrate-parameters"));
}

TEST_F(Leaving, AResetIsRefusedFromThePauseOn) {
  run_to_precopy();
  command("system_reset");
  EXPECT_THAT(to_qemu, ElementsAre("system_reset"));
  pause();
  forget();
  for (const char* name : {"system_reset", "human-monitor-command"}) command(name);
  EXPECT_THAT(to_qemu, IsEmpty());
  EXPECT_THAT(to_libvirt, ElementsAre("system_reset failed", "human-monitor-command failed"));
}

TEST_F(Leaving, LibvirtsLimitsAreFollowedAndNoneHoldsWhileTheVmIsStopped) {
  run_to_precopy({"postcopy-ram", "auto-converge"});
  command("migrate-set-parameters", {{"max-bandwidth", 1000U},
                                     {"max-postcopy-bandwidth", 2000U},
                                     {"downtime-limit", 7U},
                                     {"tls-creds", "tls0"}});
  wait(100ms);
  EXPECT_EQ(orders.max_bytes_per_second, 1000);
  EXPECT_EQ(orders.max_downtime_ms, 7);
  EXPECT_EQ(orders.flags,
            PAGEFERRY_ALLOW_POSTCOPY | PAGEFERRY_ALLOW_THROTTLE | PAGEFERRY_REQUIRE_TLS);
  offer(true);
  EXPECT_EQ(orders.max_bytes_per_second, 0);
  wait(100ms);
  EXPECT_EQ(orders.max_bytes_per_second, 2000);
}

TEST_F(Leaving, APauseForPostcopyHasPostcopysLimit) {
  run_to_precopy({"postcopy-ram"});
  command("migrate-set-parameters", {{"max-bandwidth", 1000U}, {"max-postcopy-bandwidth", 2000U}});
  command("migrate-start-postcopy");
  EXPECT_EQ(orders.max_bytes_per_second, 1000);
  offer(true);
  EXPECT_EQ(orders.max_bytes_per_second, 2000);
}

TEST_F(Leaving, ReportsWhatLibvirtInsistsOn) {
  progress.figures = {.memory_bytes = 9, .transferred_bytes = 4, .remaining_bytes = 5, .passes = 2};
  run_to_precopy();
  wait(2s);
  Json active = report();
  EXPECT_EQ(active["status"], "active");
  EXPECT_EQ(active["total-time"], 2000);
  for (auto [name, value] :
       {std::pair("total", 9), {"transferred", 4}, {"remaining", 5}, {"dirty-sync-count", 3}}) {
    EXPECT_EQ(active["ram"][name], value) << name;
  }
}

TEST_F(Leaving, ASaveIsLeftToQemuInSilence) {
  peer.reset();
  command("getfd", {{"fdname", "migrate"}});
  command("migrate", {{"uri", "fd:migrate"}});
  qemu_shows("completed");
  EXPECT_THAT(to_qemu, ElementsAre("getfd", "migrate"));
  EXPECT_THAT(to_libvirt, Contains("completed"));
  EXPECT_THAT(logged, IsEmpty());
}

TEST_F(Leaving, TheDefinitionOrTheFlagsLeadToQemusOwnMigrationWithTheReason) {
  auto expect_fallback = [&](const char* reason, Lines capabilities = {}) {
    migrate(std::move(capabilities));
    qemu_has_credentials("");
    EXPECT_THAT(to_qemu, ElementsAre("query-migrate-parameters", "migrate"));
    EXPECT_THAT(to_libvirt, ElementsAre("setup", "migrate ok"));
    EXPECT_THAT(logged, HasSubstr(reason));
    EXPECT_FALSE(is_prepared);
  };
  definition = fail("vfio");
  expect_fallback("vfio");
  definition = {};
  expect_fallback("xbzrle", {"xbzrle"});
}

// Each way in which something else can stand in the way, by the reason that is given.
class Hindered : public Leaving, public testing::WithParamInterface<std::string> {
 protected:
  void try_to_migrate() {
    if (GetParam() == "no agent") agent = fail("no agent");
    if (GetParam() == "name is taken") movable = fail("name is taken");
    if (GetParam() == "names its destination") peer = "";
    migrate(GetParam() == "from-the-future" ? Lines{GetParam()} : Lines{});
    progress.reason = GetParam();
    if (GetParam() == "reset") agent_says(PAGEFERRY_PHASE_REFUSED);
    if (GetParam() == "does not answer") wait(11s);
    EXPECT_FALSE(may_pause);
  }
  void qemu_has_credentials(const char* id) {
    Leaving::qemu_has_credentials(id);
    EXPECT_THAT(logged, HasSubstr(GetParam()));
    EXPECT_FALSE(is_prepared);
  }
};
INSTANTIATE_TEST_SUITE_P(By, Hindered,
                         testing::Values("no agent", "name is taken", "reset", "does not answer",
                                         "from-the-future", "names its destination"));

TEST_P(Hindered, TheMoveFailsUnlessQemuItselfHasTls) {
  command("migrate-set-parameters", {{"tls-creds", "tls0"}});
  try_to_migrate();
  agent_says(PAGEFERRY_PHASE_COPYING);
  qemu_has_credentials("");
  EXPECT_THAT(to_qemu, ElementsAre("query-migrate-parameters"));
  EXPECT_THAT(to_libvirt, ElementsAre("setup", "migrate ok", "failed"));
  EXPECT_THAT(text_in(report(), "error-desc"),
              AllOf(HasSubstr(GetParam()), HasSubstr(kPermissionFile)));
}

TEST_P(Hindered, QemuTakesOverWithTls) {
  try_to_migrate();
  qemu_has_credentials("tls0");
  EXPECT_THAT(to_qemu, ElementsAre("query-migrate-parameters", "migrate"));
}

TEST_P(Hindered, QemuDoesNotTakeOverAfterACancel) {
  try_to_migrate();
  command("migrate_cancel");
  qemu_has_credentials("tls0");
  EXPECT_THAT(to_qemu, Not(Contains("migrate")));
  EXPECT_EQ(to_libvirt.back(), "cancelled");
}

TEST_P(Hindered, QemuTakesOverIfTheOperatorHasAllowedIt) {
  is_permitted = true;
  try_to_migrate();
  qemu_has_credentials("");
  EXPECT_THAT(to_qemu, ElementsAre("query-migrate-parameters", "migrate"));
}

TEST_F(Leaving, ARefusalLeadsToQemusOwnMigrationAsFarAsLibvirtHadTakenOurs) {
  is_permitted = true;
  migrate({"postcopy-ram"});
  command("migrate-start-postcopy");
  progress.reason = "no agent there";
  agent_says(PAGEFERRY_PHASE_REFUSED);
  qemu_has_credentials("");
  EXPECT_THAT(to_qemu,
              ElementsAre("query-migrate-parameters", "migrate", "migrate-start-postcopy"));
  EXPECT_THAT(logged, HasSubstr("no agent there"));
  qemu_shows("active");
  EXPECT_EQ(to_libvirt.back(), "active");
  command("query-migrate");
  EXPECT_EQ(to_qemu.back(), "query-migrate");
}

TEST_F(Leaving, IfQemuThenRefusesTooTheMigrationFails) {
  is_permitted = true;
  migrate();
  agent_says(PAGEFERRY_PHASE_REFUSED);
  qemu_has_credentials("");
  qemu_sends({{"error", {{"desc", "blocked"}}}, {"id", Job::kOwnId}});
  EXPECT_EQ(to_libvirt.back(), "failed");
  EXPECT_THAT(text_in(report(), "error-desc"), HasSubstr("blocked"));
}

TEST_F(Leaving, AnAgentThatNeverAnswersMayNotPauseTheVmLater) {
  is_permitted = true;
  migrate();
  wait(11s);
  qemu_has_credentials("");
  EXPECT_THAT(to_qemu, ElementsAre("query-migrate-parameters", "migrate"));
  EXPECT_FALSE(may_pause);
  EXPECT_TRUE(wants_vm());
  forget();
  agent_says(PAGEFERRY_PHASE_COPYING);
  EXPECT_THAT(to_libvirt, IsEmpty());
}

TEST_F(Leaving, PrecopyIsCancelledEvenWithoutAnAgent) {
  run_to_precopy();
  command("migrate_cancel");
  EXPECT_FALSE(may_pause);
  wait(3s);
  EXPECT_THAT(to_libvirt, ElementsAre("cancelling", "migrate_cancel ok", "cancelled"));
  EXPECT_FALSE(is_prepared);
}

TEST_F(Leaving, AVmThatWasOfferedWaitsForItsAgentHoweverLong) {
  run_to_offer();
  resume_and_end_job();
  wait(1h);
  EXPECT_THAT(to_qemu, IsEmpty());
  EXPECT_FALSE(dialogue.is_ready());
}

TEST_F(Leaving, ACancelThatCrossesThePauseEndsTheSave) {
  run_to_precopy();
  pause_has_begun = true;
  command("migrate_cancel");
  pause();
  EXPECT_THAT(to_qemu, ElementsAre("migrate_cancel"));
  agent_says(PAGEFERRY_PHASE_STAYED);
  EXPECT_THAT(to_libvirt, ElementsAre("cancelling", "migrate_cancel ok", "cancelled"));
}

TEST_F(Leaving, AFailureBeforeThePauseEndsTheSaveUnseen) {
  run_to_precopy();
  agent_says(PAGEFERRY_PHASE_FAILING);
  pause();
  EXPECT_THAT(to_qemu, ElementsAre("migrate_cancel"));
  EXPECT_THAT(to_libvirt, IsEmpty());
}

TEST_F(Leaving, AfterAFailureTheVmStaysStoppedUntilLibvirtHasSeenItSo) {
  run_to_precopy();
  pause();
  progress.reason = "the VMM has exited";
  agent_says(PAGEFERRY_PHASE_FAILING);
  wait(1h);
  command("migrate-continue");
  EXPECT_THAT(to_qemu, ElementsAre("migrate-continue"));
  agent_says(PAGEFERRY_PHASE_STAYED);
  EXPECT_EQ(to_libvirt.back(), "failed");
  EXPECT_THAT(text_in(report(), "error-desc"), HasSubstr("the VMM has exited"));
}

TEST_F(Leaving, AnOfferThatCrossesACancelIsNotPassedOn) {
  run_to_precopy();
  pause();
  command("migrate_cancel");
  agent_says(PAGEFERRY_PHASE_OFFERED);
  EXPECT_THAT(to_libvirt, Not(Contains("completed")));
}

TEST_F(Leaving, ACancelOfAnOfferWithPostcopySucceedsOnlyIfTheVmStays) {
  run_to_offer(true);
  command("migrate_cancel");
  EXPECT_TRUE(wants_vm());
  EXPECT_THAT(to_libvirt, IsEmpty());
  agent_says(PAGEFERRY_PHASE_STAYED);
  EXPECT_THAT(to_libvirt, ElementsAre("cancelled", "migrate_cancel ok"));

  run_to_offer(true);
  command("migrate_cancel");
  agent_says(PAGEFERRY_PHASE_HANDED_OVER, true);
  EXPECT_EQ(to_libvirt.back(), "migrate_cancel failed");
}

TEST_F(Leaving, ACancelOfTheOfferOfAWholeVmIsRefused) {
  run_to_offer(false);
  command("migrate_cancel");
  wait(100ms);
  EXPECT_FALSE(wants_vm());
  agent_says(PAGEFERRY_PHASE_COMPLETED);
  command("migrate_cancel");
  EXPECT_THAT(to_libvirt, ElementsAre("migrate_cancel failed", "migrate_cancel failed"));
}

TEST_F(Leaving, LibvirtCanResumeAVmThatItHasSeenComplete) {
  run_to_offer();
  resume_and_end_job();
  EXPECT_TRUE(wants_vm());
  EXPECT_THAT(to_qemu, IsEmpty());
  agent_says(PAGEFERRY_PHASE_STAYED);
  EXPECT_THAT(to_qemu, ElementsAre("cont", "migrate-set-capabilities"));
  EXPECT_THAT(to_libvirt, ElementsAre("cont ok", "cancelled", "migrate-set-capabilities ok"));
}

TEST_F(Leaving, ButTheOfferStandsWhileLibvirtMayStillEndThisCopy) {
  run_to_precopy();
  pause();
  command("migrate-continue");
  for (const char* status : {"device", "completed"}) qemu_shows(status);
  forget();
  for (auto phase : {PAGEFERRY_PHASE_COPYING, PAGEFERRY_PHASE_OFFERED}) {
    agent_says(phase);
    command("cont");
    wait(1h);
    EXPECT_EQ(orders.flags, 0);
  }
  EXPECT_THAT(to_qemu, IsEmpty());
}

TEST_F(Leaving, AnotherCallersCapabilitiesDoNotEndLibvirtsJob) {
  run_to_offer();
  Json one = {{"capability", "pause-before-switchover"}, {"state", false}};
  for (const Json& list : {Json::array(), Json::array({one})}) {
    command("migrate-set-capabilities", {{"capabilities", list}});
    EXPECT_THAT(to_libvirt, ElementsAre("migrate-set-capabilities failed"));
    command("cont");
    EXPECT_FALSE(wants_vm());
    forget();
  }
  resume_and_end_job();
  EXPECT_TRUE(wants_vm());
}

TEST_F(Leaving, NorDoesACopyOfAllThatEndedAnEarlierJob) {
  auto ask_for_parameters = [&] {
    qemus_reply = success({{"max-bandwidth", 128 * kMiB}});
    command("query-migrate-parameters");
    qemus_reply = success();
    return last_reply["return"];
  };
  Json earlier;
  for (int job = 0; job < 2; ++job) {
    Json own = ask_for_parameters();
    run_to_offer();
    for (const Json& other : {earlier, ask_for_parameters()}) {
      resume_and_end_job();
      command("migrate-set-parameters", other);
      EXPECT_FALSE(wants_vm());
    }
    resume_and_end_job();
    forget();
    command("migrate-set-parameters", own);
    EXPECT_TRUE(wants_vm());
    agent_says(PAGEFERRY_PHASE_STAYED);
    EXPECT_THAT(to_qemu, ElementsAre("cont", "migrate-set-capabilities", "migrate-set-parameters"));
    EXPECT_EQ(last_passed["arguments"]["max-bandwidth"], 128 * kMiB);
    earlier = own;
  }
}

TEST_F(Leaving, ADomainThatWasSuspendedInMidMoveRunsIfItStaysBeforeItIsOfferedWhole) {
  for (bool is_offered : {false, true}) {
    run_to_precopy();
    dialogue.handle_libvirt_line(to_line({{"execute", "stop"}, {"id", "stop"}}));
    qemu_sends({{"event", "STOP"}});
    pause();
    for (const char* status : {"device", "completed"}) qemu_shows(status);
    if (is_offered) agent_says(PAGEFERRY_PHASE_OFFERED);
    agent_says(PAGEFERRY_PHASE_STAYED);
    EXPECT_EQ(std::ranges::count(to_qemu, "cont"), is_offered ? 0 : 1);
  }
}

TEST_F(Leaving, AStopTakesSuchAContBack) {
  run_to_offer();
  for (const char* name : {"cont", "stop"}) command(name);
  set_capabilities({});
  EXPECT_FALSE(wants_vm());
}

TEST_F(Leaving, ARestartedLibvirtDecidesAnew) {
  run_to_offer();
  command("cont");
  dialogue.handle_connection();
  set_capabilities({"events"});
  EXPECT_FALSE(wants_vm()) << "it may go on to end this copy";
}

TEST_F(Leaving, AlsoIfTheDestinationHasFailedSince) {
  run_to_offer();
  agent_says(PAGEFERRY_PHASE_FAILING);
  command("cont");
  EXPECT_FALSE(wants_vm()) << "that may have come by the monitor";
  dialogue.handle_connection();
  set_capabilities({"events"});
  EXPECT_FALSE(wants_vm()) << "it may go on to end this copy";
  EXPECT_TRUE(dialogue.is_ready());
}

TEST_F(Leaving, AndItsContCountsAtOnce) {
  run_to_offer();
  dialogue.handle_connection();
  command("cont");
  EXPECT_TRUE(wants_vm());
}

TEST_F(Leaving, AContThatWaitedForLibvirtsJobIsDroppedIfTheDestinationWasFirst) {
  run_to_offer();
  resume_and_end_job();
  agent_says(PAGEFERRY_PHASE_HANDED_OVER);
  agent_says(PAGEFERRY_PHASE_COMPLETED);
  EXPECT_THAT(to_qemu, ElementsAre("quit"));
}

TEST_F(Leaving, IfTheDestinationWasFirstTheResumeFailsAndThisCopyExitsOnceItIsNotNeeded) {
  run_to_offer();
  set_capabilities({});
  forget();
  command("cont");
  agent_says(PAGEFERRY_PHASE_HANDED_OVER);
  EXPECT_THAT(to_libvirt, ElementsAre("cont failed"));
  EXPECT_THAT(to_qemu, IsEmpty());
  agent_says(PAGEFERRY_PHASE_COMPLETED);
  EXPECT_THAT(to_qemu, ElementsAre("quit"));
}

TEST_F(Leaving, ACopyThatHasMovedExitsOnlyIfLibvirtLeavesItBehind) {
  run_to_offer();
  agent_says(PAGEFERRY_PHASE_COMPLETED);
  EXPECT_THAT(to_qemu, IsEmpty());
  set_capabilities({});
  EXPECT_THAT(to_qemu, ElementsAre("quit"));
}

TEST_F(Leaving, NewsOfAnEarlierMigrationIsIgnored) {
  run_to_precopy();
  --progress.request;
  agent_says(PAGEFERRY_PHASE_STAYED);
  EXPECT_THAT(to_libvirt, IsEmpty());
}

TEST_F(Leaving, ARestartedLibvirtIsGreetedAndLearnsWhereTheMigrationStands) {
  run_to_precopy();
  dialogue.handle_connection();
  EXPECT_TRUE(last_reply.contains("QMP"));
  command("qmp_capabilities");
  EXPECT_EQ(report()["status"], "active");
  EXPECT_THAT(to_qemu, IsEmpty());
}

}  // namespace
}  // namespace pageferry::libvirt
