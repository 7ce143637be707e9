#include "vmm/libvirt/disk_copy.h"

#include <gtest/gtest.h>

#include "vmm/libvirt/test_domain.h"

namespace pageferry::libvirt {
namespace {

using Lines = TestDomain::Lines;

const Json kAddress = {{"type", "inet"}, {"host", "beta"}, {"port", "49153"}};

Json node(const char* name = "migration-vda-storage") {
  return {{"driver", "nbd"}, {"server", kAddress}, {"node-name", name}};
}

void qemu_answers(TestDomain& domain, Json reply = success()) {
  reply["id"] = MoveKey::id_for(KeyUse::kDisks);
  domain.qemu_sends(reply);
}

std::string creds_passed(const TestDomain& domain) {
  return text_in(member(domain.last_passed, "arguments"), "tls-creds");
}

TEST(DiskCopy, ASourceUsesOneKeyForAllDisksOfAMoveAndANewOneForTheNext) {
  TestDomain source(false);
  source.command("blockdev-add", node());
  EXPECT_EQ(source.to_qemu, Lines{});
  source.dialogue.handle_key(KeyUse::kDisks, Key{"/folder"});
  qemu_answers(source);
  EXPECT_EQ(creds_passed(source), MoveKey::id_for(KeyUse::kDisks));
  source.command("blockdev-add", node("migration-vdb-storage"));
  EXPECT_EQ(creds_passed(source), MoveKey::id_for(KeyUse::kDisks));
  source.set_capabilities({});
  qemu_answers(source);
  source.command("blockdev-add", node());
  EXPECT_EQ(source.to_qemu, (Lines{"object-add", "blockdev-add", "blockdev-add", "object-del",
                                   "migrate-set-capabilities"}));
  EXPECT_EQ(source.key_calls, (Lines{"10.0.0.2", "drop", "10.0.0.2"}));
}

TEST(DiskCopy, OtherConnectionsAndServersAreLeftAsTheyAre) {
  Json with_tls = node(), by_socket = node();
  with_tls["tls-creds"] = "libvirts";
  by_socket["server"] = {{"type", "unix"}, {"path", "/socket"}};
  TestDomain source(false);
  for (const Json& arguments : {with_tls, by_socket, node("libvirt-1-storage")}) {
    source.command("blockdev-add", arguments);
    EXPECT_EQ(member(source.last_passed, "arguments"), arguments);
  }
  source.command("nbd-server-start", {{"addr", kAddress}});  // For a backup.
  EXPECT_EQ(source.key_calls, Lines{});

  TestDomain destination(true);
  destination.command("nbd-server-start", {{"addr", kAddress}, {"tls-creds", "libvirts"}});
  destination.command("nbd-server-start", {{"addr", {{"type", "unix"}}}});
  EXPECT_EQ(destination.key_calls, Lines{});
}

TEST(DiskCopy, ASourceWithoutAKeyCopiesOnlyWithPermission) {
  const std::function<void(TestDomain&)> troubles[] = {
      [](TestDomain& source) { source.wait(1min); },
      [](TestDomain& source) {
        source.dialogue.handle_key(KeyUse::kDisks, fail("no agent answered"));
      },
      [](TestDomain& source) {
        source.dialogue.handle_key(KeyUse::kDisks, Key{"/folder"});
        qemu_answers(source, failure("no TLS"));
      }};
  // The file for what pageferry does not support is always there.
  enum Permission : uint8_t { kNone, kFallback, kUnsupported };
  for (const auto& trouble : troubles) {
    for (const Permission permission : {kNone, kFallback, kUnsupported}) {
      TestDomain source(false);
      source.is_permitted = permission == kFallback;
      if (permission == kUnsupported) source.definition = fail("its memory is private");
      source.command("blockdev-add", node());
      trouble(source);
      source.settle();
      const bool is_refused = permission == kNone;
      EXPECT_EQ(source.to_libvirt, Lines{is_refused ? "blockdev-add failed" : "blockdev-add ok"});
      EXPECT_EQ(source.last_passed.is_null(), is_refused);
      EXPECT_EQ(source.facts.attempts.size(), is_refused ? 1 : 0);
      EXPECT_EQ(creds_passed(source), "");
    }
  }
}

TEST(DiskCopy, ADestinationConfirmsAKeyOnceItsServerHasItAndDropsItAfterThePause) {
  TestDomain destination(true);
  destination.command("nbd-server-start", {{"addr", kAddress}});
  destination.command("block-export-add");
  destination.set_capabilities({});
  destination.to_qemu.clear();
  destination.dialogue.handle_key(KeyUse::kDisks, Key{"/folder"});
  destination.command("query-status");
  for (int step = 0; step < 3; ++step) qemu_answers(destination);
  EXPECT_EQ(destination.key_calls, Lines{"await"});
  qemu_answers(destination);
  destination.command("nbd-server-stop");
  EXPECT_EQ(destination.key_calls, (Lines{"await", "ready"}));
  destination.set_capabilities({});
  EXPECT_EQ(destination.key_calls, (Lines{"await", "ready", "drop"}));
  EXPECT_EQ(destination.to_qemu,
            (Lines{"object-add", "nbd-server-stop", "nbd-server-start", "block-export-add",
                   "query-status", "nbd-server-stop", "object-del"}));
}

TEST(DiskCopy, ADestinationCallsItsAgentAgainUntilItsServerStops) {
  TestDomain destination(true);
  destination.command("nbd-server-start", {{"addr", kAddress}});
  destination.dialogue.handle_key(KeyUse::kDisks, fail("the agent has gone"));
  destination.wait(1s);
  destination.command("nbd-server-stop");
  destination.wait(1s);
  EXPECT_EQ(destination.key_calls, (Lines{"await", "drop", "await", "drop"}));
}

TEST(DiskCopy, ADestinationKeepsItsServerIfQemuCannotLoadTheKey) {
  TestDomain destination(true);
  destination.command("nbd-server-start", {{"addr", kAddress}});
  destination.dialogue.handle_key(KeyUse::kDisks, Key{"/folder"});
  qemu_answers(destination, failure("no TLS"));
  EXPECT_EQ(destination.key_calls, (Lines{"await", "error", "drop"}));
  EXPECT_EQ(destination.to_qemu, (Lines{"nbd-server-start", "object-add"}));
}

}  // namespace
}  // namespace pageferry::libvirt
