#include <gmock/gmock.h>

#include "vmm/libvirt/test_domain.h"
#include "vmm/qemu/hooks/commands.h"

namespace pageferry::libvirt {
namespace {

using enum vmm::Attempt::Stage;
using testing::HasSubstr;

class Logging : public testing::Test, protected TestDomain {
 protected:
  Logging() : TestDomain(/*incoming=*/false) {}

  void migrate() {
    set_capabilities({"pause-before-switchover"});
    command("getfd", {{"fdname", "migrate"}});
    command("migrate", {{"uri", "fd:migrate"}});
  }
  void migrate_natively(std::initializer_list<const char*> statuses) {
    definition = fail("its memory is private");
    migrate();
    qemu_has_credentials("");
    for (const char* status : statuses) qemu_shows(status);
  }
  void end_qemu() {
    qemu_sends({{"event", "SHUTDOWN"}});
    dialogue.handle_exit();
  }
  const vmm::Attempt& last() { return facts.attempts.at(facts.attempts.size() - 1); }
};

TEST_F(Logging, LeavesOutWhatAnAgentCarriesAndWhatIsNoMove) {
  migrate();
  agent_says(PAGEFERRY_PHASE_COPYING);
  agent_says(PAGEFERRY_PHASE_STAYED);
  set_capabilities({});
  TestDomain saved(/*incoming=*/false);
  saved.command("migrate", {{"uri", "fd:file"}});
  saved.qemu_shows("completed");
  EXPECT_TRUE(facts.attempts.empty() && saved.facts.attempts.empty());
}

TEST_F(Logging, TellsARefusalFromAFallback) {
  agent = fail("no agent answers");
  migrate();
  qemu_sends({{"return", {{"tls-creds", ""}}}, {"id", Job::kOwnId}});
  EXPECT_EQ(std::pair(last().is_qemus, last().stage), std::pair(false, kFailed));
  EXPECT_THAT(last().error, HasSubstr("no agent answers"));

  is_permitted = true;
  migrate();
  qemu_has_credentials("");
  EXPECT_EQ(std::pair(last().is_qemus, last().stage), std::pair(true, kCopying));
  EXPECT_EQ(last().obstacle, "no agent answers");
  EXPECT_EQ(last().destination, "10.0.0.2");
}

TEST_F(Logging, CallsADomainMovedOnlyOnceLibvirtHasEndedItsCopy) {
  migrate_natively({"active", "completed"});
  qemu_sends({{"event", "RESUME"}});
  EXPECT_EQ(last().stage, kFailed);
  migrate_natively({"completed"});
  set_capabilities({});
  EXPECT_EQ(last().stage, kUnknown);
  migrate_natively({"completed"});
  dialogue.handle_exit();
  EXPECT_EQ(last().stage, kSent);
  end_qemu();
  EXPECT_EQ(last().stage, kMoved);
}

TEST_F(Logging, CallsNothingHarmlessInPostcopy) {
  migrate_natively({"postcopy-active", "failed"});
  EXPECT_EQ(last().stage, kUnknown);
  migrate_natively({"postcopy-active"});
  end_qemu();
  EXPECT_EQ(last().stage, kPostcopy);
  migrate_natively({"active"});
  end_qemu();
  EXPECT_EQ(last().stage, kShutDown);
}

TEST_F(Logging, CallsADomainShutDownEvenIfItsExitBreaksTheMigration) {
  for (const char* status : {"failed", "cancelled"}) {
    migrate_natively({"active"});
    qemu_sends({{"event", "SHUTDOWN"}});
    qemu_shows(status);
    EXPECT_EQ(last().stage, kCopying);
    dialogue.handle_exit();
    EXPECT_EQ(last().stage, kShutDown);
  }
}

TEST_F(Logging, ReportsAFailureAfterAShutdownIfQemuStays) {
  auto fail_after_shutdown = [&] {
    migrate_natively({"active"});
    qemu_sends({{"event", "SHUTDOWN"}});
    qemu_shows("failed");
  };
  fail_after_shutdown();
  qemu_sends({{"event", "RESUME"}});  // libvirt reboots the guest.
  EXPECT_EQ(last().stage, kFailed);

  fail_after_shutdown();
  qemus_reply = success({{"status", "failed"}, {"error-desc", "Broken pipe"}});
  command("query-migrate");
  set_capabilities({});
  EXPECT_EQ(last().stage, kFailed);
  EXPECT_EQ(last().error, "Broken pipe");
}

TEST_F(Logging, KeepsQemusReasonAndOnlyTheLatest) {
  for (size_t i = 0; i < 2 * vmm::Facts::kMostAttempts; ++i) migrate_natively({"failed"});
  qemus_reply = success({{"status", "failed"}, {"error-desc", "Broken pipe"}});
  command("query-migrate");
  EXPECT_EQ(last().error, "Broken pipe");
  EXPECT_EQ(facts.attempts.size(), vmm::Facts::kMostAttempts);
  EXPECT_EQ(vmm::decode_facts(vmm::encode({.vm = "db", .attempts = facts.attempts}))->attempts,
            facts.attempts);
}

TEST_F(Logging, AsksForBlockersAgainAfterAChangeAndNowAndThen) {
  auto answer = [&](const Json& reasons) {
    qemu_sends({{"return", {{"blocked-reasons", reasons}}}, {"id", Dialogue::kBlockersId}});
  };
  answer({"non-migratable device: nvme", qemu::kRefusal});
  EXPECT_EQ(facts.blocker, "non-migratable device: nvme");
  EXPECT_EQ(questions_for_blockers, 1);
  qemu_sends({{"event", "DEVICE_DELETED"}});
  answer(Json());
  EXPECT_EQ(facts.blocker, "");
  wait(1min);
  EXPECT_EQ(questions_for_blockers, 3);
  EXPECT_TRUE(to_libvirt.empty());
}

}  // namespace
}  // namespace pageferry::libvirt
