#include "vmm/libvirt/stream_key.h"

#include <gmock/gmock.h>

#include "vmm/libvirt/test_domain.h"

namespace pageferry::libvirt {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

const std::string kId = MoveKey::id_for(KeyUse::kStream);

// A domain with private memory, on a host that permits no clear text.
class End : public TestDomain {
 public:
  End(bool incoming, Lines capabilities) : TestDomain(incoming) {
    gives_stream_key = true;
    is_permitted_if_unsupported = false;
    definition = movable = fail("its memory is private");
    capabilities.emplace_back("pause-before-switchover");
    set_capabilities(capabilities);
  }

  void migrate() {
    command("getfd", {{"fdname", "migrate"}});
    command("migrate", {{"uri", "fd:migrate"}});
    to_qemu.clear();
    qemu_has_credentials("");
  }
  void agent_gives(const Result<Key>& key) {
    dialogue.handle_key(KeyUse::kStream, key);
    settle();
  }
  // Returns the arguments of the command that QEMU has answered.
  Json qemu_answers(Json reply = success()) {
    Json arguments = member(last_sent, "arguments");
    reply["id"] = kId;
    qemu_sends(reply);
    return arguments;
  }
  std::string error() {
    command("query-migrate");
    return text_in(last_reply["return"], "error-desc");
  }
};

TEST(StreamKey, ASourceMigratesOnlyOnceQemuHasTheKeyAndDropsItWhenTheJobEnds) {
  End source(false, {});
  source.migrate();
  EXPECT_THAT(source.stream_key_calls, ElementsAre("10.0.0.2"));
  source.agent_gives(Key{"/folder"});
  EXPECT_EQ(source.qemu_answers()["endpoint"], "client");
  EXPECT_THAT(source.to_qemu, Not(Contains("migrate")));
  EXPECT_EQ(source.qemu_answers()["tls-creds"], kId);
  EXPECT_EQ(source.to_qemu.back(), "migrate");

  // QEMU refuses this while its migration lasts, and a postcopy that recovers needs the key again.
  source.qemus_reply = failure("There's a migration process in progress");
  source.set_capabilities({});
  EXPECT_THAT(source.stream_key_calls, ElementsAre("10.0.0.2"));
  source.qemus_reply = success({{"tls-creds", kId}});
  source.command("query-migrate-parameters");
  EXPECT_EQ(source.last_reply["return"]["tls-creds"], "");
  source.set_capabilities({});
  EXPECT_EQ(source.qemu_answers()["tls-creds"], "");
  EXPECT_EQ(source.to_qemu.back(), "object-del");
  EXPECT_THAT(source.stream_key_calls, ElementsAre("10.0.0.2", "drop"));
}

TEST(StreamKey, ASourceWithoutAKeyMigratesOnlyWithPermission) {
  const std::function<void(End&)> troubles[] = {
      [](End& source) { source.wait(1min); },
      [](End& source) { source.agent_gives(fail("that host is cordoned")); },
      [](End& source) {
        source.agent_gives(Key{"/folder"});
        source.qemu_answers();
        source.qemu_answers(failure("no TLS"));
      }};
  for (const auto& trouble : troubles) {
    for (const bool is_permitted : {false, true}) {
      End source(false, {});
      source.is_permitted_if_unsupported = is_permitted;
      source.migrate();
      trouble(source);
      EXPECT_EQ(std::ranges::count(source.to_qemu, "migrate"), is_permitted ? 1 : 0);
      EXPECT_EQ(source.error().contains(kUnsupportedPermissionFile), !is_permitted);
    }
  }
}

TEST(StreamKey, AKeyThatComesAfterACancelStartsNothing) {
  End source(false, {});
  source.migrate();
  source.command("migrate_cancel");
  EXPECT_EQ(source.to_libvirt.back(), "cancelled");
  source.agent_gives(Key{"/folder"});
  for (int step = 0; step < 2; ++step) source.qemu_answers();
  EXPECT_THAT(source.to_qemu, Not(Contains("migrate")));
}

TEST(StreamKey, ParallelChannelsAreShutOnlyIfACancelLasts) {
  for (const bool lasts : {false, true}) {
    End source(false, {"multifd"});
    source.migrate();
    source.agent_gives(Key{"/folder"});
    for (int step = 0; step < 2; ++step) source.qemu_answers();
    auto qemu_says = [&](const char* status) {
      source.qemu_sends({{"event", "MIGRATION"}, {"data", {{"status", status}}}});
    };
    qemu_says("cancelling");
    EXPECT_THAT(source.to_qemu, Not(Contains("yank")));
    if (!lasts) qemu_says("cancelled");
    source.wait(1min);
    EXPECT_EQ(std::ranges::count(source.to_qemu, "yank"), lasts ? 1 : 0);
  }
}

TEST(StreamKey, NoKeyIsAskedForADomainThatQemuMightHarm) {
  End source(false, {});
  source.hazards = fail("its controller is busy");
  source.migrate();
  EXPECT_THAT(source.stream_key_calls, IsEmpty());
  EXPECT_THAT(source.error(), HasSubstr("its controller is busy"));
}

TEST(StreamKey, ASourceGoesWithoutAPostcopyThatItsDestinationCannotDo) {
  End source(false, {"postcopy-ram"});
  source.migrate();
  source.command("migrate-start-postcopy");
  source.agent_gives(Key{.folder = "/folder", .lacks_postcopy = true});
  source.qemu_answers();
  EXPECT_EQ(source.qemu_answers()["capabilities"],
            parse(R"([{"capability":"postcopy-ram","state":false}])"));
  source.qemu_answers();
  source.command("migrate-start-postcopy");
  EXPECT_EQ(source.to_libvirt.back(), "migrate-start-postcopy failed");
  EXPECT_EQ(source.to_qemu.back(), "migrate");
}

TEST(StreamKey, ADestinationConfirmsTheKeyOnceQemuWouldDemandItAndTellsOfPostcopy) {
  for (const bool can_do_postcopy : {false, true}) {
    End destination(true, {"postcopy-ram"});
    destination.to_qemu.clear();
    destination.command("migrate-incoming", {{"uri", "tcp:[::]:49152"}});
    destination.agent_gives(Key{"/folder"});
    EXPECT_EQ(destination.qemu_answers()["endpoint"], "server");
    destination.qemu_answers(can_do_postcopy ? success() : failure("Postcopy is not supported"));
    EXPECT_THAT(destination.stream_key_calls, ElementsAre("await"));
    EXPECT_EQ(destination.qemu_answers()["tls-creds"], kId);
    destination.dialogue.handle_stream();
    EXPECT_THAT(destination.stream_key_calls,
                ElementsAre("await", can_do_postcopy ? "ready" : "no postcopy"));
    EXPECT_THAT(destination.to_qemu,
                ElementsAre("object-add", "migrate-set-capabilities", "migrate-set-parameters",
                            "getfd", "migrate-incoming"));
  }
}

TEST(StreamKey, ADestinationTakesAStreamThatBringsNoKeyAndThenAwaitsNone) {
  End destination(true, {});
  destination.to_qemu.clear();
  destination.command("migrate-incoming", {{"uri", "tcp:[::]:49152"}});
  destination.dialogue.handle_stream();
  destination.wait(1min);
  EXPECT_THAT(destination.to_qemu, ElementsAre("getfd", "migrate-incoming"));
  EXPECT_THAT(destination.stream_key_calls, ElementsAre("await", "drop"));
}

}  // namespace
}  // namespace pageferry::libvirt
