#include <gmock/gmock.h>

#include "vmm/libvirt/test_domain.h"

namespace pageferry::libvirt {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Arriving : public testing::Test, protected TestDomain {
 protected:
  Arriving() : TestDomain(/*incoming=*/true) {}

  void order_incoming() { command("migrate-incoming", {{"uri", "tcp:[::]:49152"}}); }
  void run_to_offer(bool with_postcopy = false) {
    order_incoming();
    agent_says(PAGEFERRY_PHASE_COPYING);
    agent_says(PAGEFERRY_PHASE_OFFERED, with_postcopy);
  }
  void hand_over() {
    dialogue.handle_resumed();
    settle();
  }
};

TEST_F(Arriving, ContClaimsTheVmAndWaitsForTheHandover) {
  run_to_offer();
  EXPECT_THAT(to_libvirt, ElementsAre("setup", "migrate-incoming ok", "active", "completed"));
  command("query-block");
  wait(100ms);
  EXPECT_EQ(orders.flags, 0);

  command("cont");
  EXPECT_EQ(orders.flags, PAGEFERRY_WANT_VM | PAGEFERRY_CLAIM_LAPSES | PAGEFERRY_ASK_FIRST);
  EXPECT_THAT(to_qemu, ElementsAre("query-block"));
  wait(1h);
  // A libvirtd that restarted now would find the domain paused, and kill it as it starts to run.
  EXPECT_FALSE(dialogue.is_ready());
  hand_over();
  EXPECT_EQ(to_libvirt.back(), "cont ok");
}

TEST_F(Arriving, LibvirtBeginsToFinishOnlyOnceTheVmIsOffered) {
  order_incoming();
  agent_says(PAGEFERRY_PHASE_COPYING);
  command("query-chardev");
  EXPECT_THAT(to_qemu, IsEmpty());
  agent_says(PAGEFERRY_PHASE_OFFERED);
  EXPECT_EQ(to_libvirt.back(), "query-chardev ok");
}

TEST_F(Arriving, ButOneThatRestartsIsNotKeptWaiting) {
  order_incoming();
  agent_says(PAGEFERRY_PHASE_COPYING);
  command("query-chardev");
  dialogue.handle_hang_up();
  settle();
  EXPECT_TRUE(dialogue.is_ready());
  dialogue.handle_connection();
  command("query-chardev");
  EXPECT_TRUE(dialogue.is_ready());
}

TEST_F(Arriving, AKeptDomainComesAsARestoreAndKeepsOffItsDisksUntilItIsThisHosts) {
  command("migrate-incoming", {{"uri", "fd:placeholder"}});
  command("cont");
  agent_says(PAGEFERRY_PHASE_OFFERED);
  EXPECT_THAT(to_libvirt, ElementsAre("completed", "migrate-incoming ok", "cont failed"));
  command("block_resize");
  EXPECT_THAT(to_qemu, IsEmpty());
  hand_over();
  EXPECT_THAT(to_qemu, ElementsAre("block_resize"));
}

TEST_F(Arriving, AVmIsNotTakenWhileLibvirtMayStillEndThisQemu) {
  run_to_offer();
  dialogue.handle_connection();
  set_capabilities({"events"});
  EXPECT_FALSE(may_take);
  command("cont");
  EXPECT_TRUE(may_take);
}

TEST_F(Arriving, QemuIsNeverGivenThePlaceholder) {
  movable = fail("no agent");
  command("migrate-incoming", {{"uri", "fd:placeholder"}});
  EXPECT_THAT(to_libvirt, ElementsAre("migrate-incoming failed"));
  EXPECT_THAT(to_qemu, IsEmpty());
}

TEST_F(Arriving, ADomainThatStaysPausedIsNotClaimedUntilItIsResumed) {
  run_to_offer();
  set_capabilities({});
  EXPECT_EQ(to_libvirt.back(), "migrate-set-capabilities ok");
  wait(1h);
  EXPECT_EQ(orders.flags, 0);
  EXPECT_FALSE(has_disks);
  command("cont");
  EXPECT_EQ(orders.flags, PAGEFERRY_WANT_VM | PAGEFERRY_CLAIM_LAPSES);
  EXPECT_FALSE(dialogue.is_ready());
  hand_over();
  EXPECT_EQ(to_libvirt.back(), "cont ok");
}

TEST_F(Arriving, APausedDomainThatWasNotHandedOverNeitherRunsNorMovesOn) {
  run_to_offer();
  set_capabilities({});
  to_qemu.clear();
  for (std::string name : {"cont", "migrate"}) {
    command(name);
    wait(1s);
    EXPECT_FALSE(dialogue.is_ready());
    wait(1min);
    EXPECT_EQ(to_libvirt.back(), name + " failed");
  }
  EXPECT_THAT(to_qemu, IsEmpty());
}

TEST_F(Arriving, AClaimHasLapsedWhenItsCommandFails) {
  run_to_offer();
  set_capabilities({});
  command("cont");
  EXPECT_NE(orders.max_downtime_ms, 0);
  wait(3s);
  EXPECT_EQ(orders.flags, 0);
  EXPECT_FALSE(dialogue.is_ready());
  for (int i = 0; i < 2; ++i) wait(2s);
  EXPECT_EQ(to_libvirt.back(), "cont failed");
  EXPECT_EQ(orders.flags, 0);

  command("cont");
  EXPECT_EQ(orders.flags, PAGEFERRY_WANT_VM | PAGEFERRY_CLAIM_LAPSES);
}

TEST_F(Arriving, LibvirtsContDoesNotFailOnceTheVmIsThisHosts) {
  run_to_offer();
  command("cont");
  qemus_reply = failure("locked");
  hand_over();
  agent_says(PAGEFERRY_PHASE_COMPLETED);
  for (int i = 0; i < 3; ++i) wait(1h);
  EXPECT_FALSE(dialogue.is_ready());
  EXPECT_THAT(logged, HasSubstr("locked"));
  qemus_reply = success();
  wait(1s);
  EXPECT_EQ(to_libvirt.back(), "cont ok");

  set_capabilities({});
  qemus_reply = failure("locked");
  command("cont");
  EXPECT_EQ(to_libvirt.back(), "cont failed") << "a user's is another matter";
}

TEST_F(Arriving, AResetIsRefusedUntilTheHandover) {
  run_to_offer();
  for (const char* name : {"system_reset", "human-monitor-command"}) command(name);
  EXPECT_THAT(to_qemu, IsEmpty());
  hand_over();
  command("system_reset");
  EXPECT_THAT(to_qemu, ElementsAre("system_reset"));
}

TEST_F(Arriving, PostcopyCompletesWhenTheAgentSaysSo) {
  run_to_offer(true);
  command("cont");
  hand_over();
  agent_says(PAGEFERRY_PHASE_HANDED_OVER, true);
  command("query-migrate");
  EXPECT_EQ(last_reply["return"]["status"], "postcopy-active");
  EXPECT_TRUE(is_prepared);
  agent_says(PAGEFERRY_PHASE_COMPLETED, true);
  EXPECT_EQ(to_libvirt.back(), "completed");
  EXPECT_FALSE(is_prepared);
}

TEST_F(Arriving, AVmThatCouldNotRunHereIsRefused) {
  order_incoming();
  command("cont");
  EXPECT_EQ(to_libvirt.back(), "cont failed");
  agent_says(PAGEFERRY_PHASE_OFFERED);
  disks = fail("locked");
  command("cont");
  agent_says(PAGEFERRY_PHASE_PROMISED);
  EXPECT_EQ(orders.flags & PAGEFERRY_REFUSE_VM, 0);
  wait(5s);
  agent_says(PAGEFERRY_PHASE_PROMISED);
  EXPECT_NE(orders.flags & PAGEFERRY_REFUSE_VM, 0);
  EXPECT_THAT(logged, HasSubstr("locked"));
  EXPECT_FALSE(dialogue.is_ready()) << "an agent that has restarted may take it all the same";
}

TEST_F(Arriving, TheDisksAreLeftAloneWhileTheSourceMayRunTheVm) {
  run_to_offer();
  command("cont");
  EXPECT_FALSE(has_disks);
  wait(1h);
  EXPECT_FALSE(has_disks);
  agent_says(PAGEFERRY_PHASE_PROMISED);
  EXPECT_TRUE(has_disks);
  EXPECT_EQ(orders.flags, PAGEFERRY_WANT_VM | PAGEFERRY_CLAIM_LAPSES);
}

TEST_F(Arriving, TheDisksAreAlsoTakenIfTheAgentHasNotAsked) {
  run_to_offer();
  command("cont");
  hand_over();
  EXPECT_TRUE(has_disks);
}

TEST_F(Arriving, AStreamFromTheSourceGoesToQemuWithThePostcopyThatWasKeptBack) {
  set_capabilities({"postcopy-ram", "return-path"});
  EXPECT_THAT(to_line(last_passed), AllOf(HasSubstr("return-path"), Not(HasSubstr("postcopy"))));
  order_incoming();
  to_qemu.clear();
  dialogue.handle_stream();
  EXPECT_THAT(to_qemu, ElementsAre("getfd", "migrate-set-capabilities", "migrate-incoming"));
  EXPECT_FALSE(is_prepared);
  qemu_shows("postcopy-active");
  EXPECT_FALSE(is_adopted);
  qemu_shows("completed");
  EXPECT_EQ(to_libvirt.back(), "completed");
  EXPECT_TRUE(is_adopted);
}

TEST_F(Arriving, WithVhostUserTheGuestRunsOnlyOnceEveryPageIsPlaced) {
  uses_vhost_user = true;
  order_incoming();
  agent_says(PAGEFERRY_PHASE_OFFERED);
  command("cont");
  agent_says(PAGEFERRY_PHASE_HANDED_OVER);
  dialogue.handle_resumed();
  wait(1min);
  EXPECT_THAT(to_qemu, IsEmpty());
  agent_says(PAGEFERRY_PHASE_COMPLETED);
  EXPECT_THAT(to_qemu, ElementsAre("cont"));
}

TEST_F(Arriving, AStreamIsIgnoredOnceTheAgentHasBegun) {
  order_incoming();
  agent_says(PAGEFERRY_PHASE_COPYING);
  dialogue.handle_stream();
  EXPECT_THAT(to_qemu, IsEmpty());
}

TEST_F(Arriving, QemuListensItselfForAVmThatWeCannotTakeAndThatComesUnderLibvirtsTls) {
  movable = fail("private memory");
  command("migrate-set-parameters", {{"tls-creds", "tls0"}});
  to_qemu.clear();
  order_incoming();
  EXPECT_THAT(to_qemu, ElementsAre("migrate-incoming"));
  EXPECT_THAT(logged, HasSubstr("private memory"));
}

TEST_F(Arriving, ARestoredVmCanLeaveByPageferry) {
  command("migrate-incoming", {{"uri", "fd:23"}});
  qemu_shows("completed");
  EXPECT_TRUE(is_adopted);
  EXPECT_THAT(logged, IsEmpty());
}

}  // namespace
}  // namespace pageferry::libvirt
