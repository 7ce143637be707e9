#include "vmm/fence/rbd_mark.h"

#include <gmock/gmock.h>

#include <cstring>
#include <map>
#include <set>

#include "vmm/fence/fence.h"

namespace pageferry::fence {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Presence = RbdHeader::Presence;

struct Image {
  uint64_t origin = 1;
  std::map<std::string, std::string> values;
  std::map<uint64_t, int> silent_calls;  // How many a client misses before its watch is dropped.
  std::set<uint64_t> watchers, cut_off, blocklisted;
  std::optional<Error> write_error, blocklist_error;
  int reads = 0, writes = 0;
};

class FakeHeader final : public RbdHeader {
 public:
  FakeHeader(Synchronized<Image>& image, uint64_t id) : image_(image), id_(id) {
    image.with([&](Image& it) { it.watchers.insert(id); });
  }

  RbdClient own_client() const override { return {.id = id_, .address = {'@'}}; }
  uint64_t origin() const override { return image_.load().origin; }
  void call_at_close(const std::string& key, std::function<void(RbdHeader&)> step) override {
    at_close_.with([&](auto& steps) { steps[key] = step; });
  }

  void close() {
    for (const auto& [_, step] : at_close_.load()) step(*this);
    image_.with([&](Image& it) { it.watchers.erase(id_); });
  }

  Result<RbdStrings> get(const RbdStrings& keys) override {
    return image_.with([&](Image& it) {
      ++it.reads;
      return RbdStrings{it.values[keys.mark], it.values[keys.clients]};
    });
  }

  Result<bool> replace(const RbdStrings& keys, const RbdStrings& before,
                       const RbdStrings& after) override {
    return image_.with([&](Image& it) -> Result<bool> {
      ++it.writes;
      if (it.write_error) return std::unexpected(*it.write_error);
      if (RbdStrings{it.values[keys.mark], it.values[keys.clients]} != before) return false;
      it.values[keys.mark] = after.mark;
      it.values[keys.clients] = after.clients;
      return true;
    });
  }

  Result<std::set<uint64_t>> keep_watching() override {
    return image_.with([&](Image& it) -> Result<std::set<uint64_t>> {
      if (it.cut_off.contains(id_)) return fail("it cannot watch");
      it.watchers.insert(id_);
      return it.watchers;
    });
  }

  Result<Presence> call(uint64_t client) override {
    return image_.with([&](Image& it) {
      if (it.watchers.contains(client)) return Presence::kAnswers;
      return it.silent_calls[client]-- > 0 ? Presence::kSilent : Presence::kGone;
    });
  }

  Result<Duration> blocklist(const RbdClient& client) override {
    return image_.with([&](Image& it) -> Result<Duration> {
      if (it.blocklist_error) return std::unexpected(*it.blocklist_error);
      it.blocklisted.insert(client.id);
      return std::chrono::years(10);
    });
  }

 private:
  Synchronized<Image>& image_;
  uint64_t id_;
  Synchronized<std::map<std::string, std::function<void(RbdHeader&)>>> at_close_;
};

std::span<const std::byte> bytes(std::string_view text) { return std::as_bytes(std::span(text)); }
std::string refusal(const Result<>& result) { return result ? "" : result.error().message; }

// The VMMs are the clients 1, 2 and so on.
class RbdMarkTest : public testing::Test {
 protected:
  using Vmm = std::unique_ptr<Fence>;

  Vmm vmm(const std::string& name = "db", uint64_t domain = 0) {
    auto open = [header = std::make_shared<FakeHeader>(image_, ++clients_)](
                    MarkStore::Kind kind, const std::string& path, uint32_t vm) {
      return std::make_unique<RbdMark>(kind, path, vm, [header] { return header; }, 0s);
    };
    auto fence = std::make_unique<Fence>(name, 0, Fence::ImageLocks::kTheVmms, "", open, domain);
    fence->set_disks({"rbd:vms/disk"});
    return fence;
  }

  Vmm boot(const std::string& name = "db") {
    Vmm booted = vmm(name);
    EXPECT_EQ(refusal(booted->start()), "");
    return booted;
  }

  // A lock is let go of, and a reservation made, in the background before the next call.
  static void settle(const Vmm& vmm) { vmm->probe(); }

  void cut_off(uint64_t client) {
    image_.with([&](Image& it) {
      it.watchers.erase(client);
      it.cut_off.insert(client);
      it.silent_calls[client] = 3;
    });
  }

  void bring_back(uint64_t client) {
    image_.with([&](Image& it) {
      it.cut_off.erase(client);
      it.watchers.insert(client);
    });
  }

  // As the adapter of fa98b1fa takes the lock: the holder's id and address follow the mark.
  void lock_by_older_adapter(const Vmm& any, uint64_t client) {
    image_.with([&](Image& it) {
      std::string& value = it.values[RbdRecord::keys_of(any->vm()).mark];
      value.resize(912);
      std::memcpy(&value[sizeof(Mark)], &client, sizeof client);
      value[sizeof(Mark) + sizeof client] = '@';
      it.watchers.insert(client);
    });
  }

  // A Fence's thread may outlive it for a moment.
  Synchronized<Image>& image_ = *images().emplace_back(new Synchronized<Image>);

 private:
  static std::vector<Synchronized<Image>*>& images() {
    static auto* const all = new std::vector<Synchronized<Image>*>;
    return *all;
  }

  uint64_t clients_ = 0;
};

TEST_F(RbdMarkTest, ABootIsRefusedWhileTheVmRuns) {
  Vmm running = boot();
  EXPECT_THAT(refusal(vmm()->start()), HasSubstr("another VMM has locked rbd:vms/disk"));
  EXPECT_EQ(refusal(running->renew()), "");
}

TEST_F(RbdMarkTest, VmsThatShareAnImageRunSideBySide) {
  Vmm db = boot();
  Vmm web = boot("web");
  web->handle_stop();
  EXPECT_EQ(refusal(web->start()), "");
  EXPECT_EQ(refusal(db->renew()), "");
  EXPECT_THAT(refusal(vmm("web")->start()), HasSubstr("has locked"));
}

TEST_F(RbdMarkTest, ABootBlocklistsAHolderWhoseLeaseHasEnded) {
  Vmm lost = boot();
  cut_off(1);
  Vmm next = boot();
  EXPECT_THAT(image_.load().blocklisted, ElementsAre(1));
  EXPECT_THAT(refusal(lost->renew()), HasSubstr("is stale"));
}

TEST_F(RbdMarkTest, AHolderThatComesBackBeforeABootHasRunKeepsTheVm) {
  Vmm running = boot();
  cut_off(1);
  Vmm waiting = vmm();
  ASSERT_EQ(refusal(waiting->take()), "");
  waiting->let_go();
  settle(waiting);
  bring_back(1);
  EXPECT_THAT(refusal(waiting->start()), HasSubstr("has locked"));
  EXPECT_EQ(refusal(running->renew()), "");
  EXPECT_THAT(image_.load().blocklisted, IsEmpty());
}

TEST_F(RbdMarkTest, ABootBlocklistsTheLostHolderAfterAnotherBootHasDiedWithTheLock) {
  Vmm lost = boot();
  cut_off(1);
  Vmm failed = vmm();
  ASSERT_EQ(refusal(failed->take()), "");
  cut_off(2);
  Vmm next = boot();
  EXPECT_THAT(image_.load().blocklisted, ElementsAre(1, 2));
}

TEST_F(RbdMarkTest, ABootBlocklistsTheLostHolderAfterTheOlderAdapterHasOverwrittenIt) {
  Vmm lost = boot();
  cut_off(1);
  lock_by_older_adapter(lost, 100);
  EXPECT_THAT(refusal(vmm()->start()), HasSubstr("has locked"));
  cut_off(100);
  Vmm next = boot();
  EXPECT_THAT(image_.load().blocklisted, ElementsAre(1, 100));
}

TEST_F(RbdMarkTest, ABootBlocklistsTheLostHolderAfterTheMarkWasRemoved) {
  Vmm lost = boot();
  cut_off(1);
  image_.with([&](Image& it) { it.values.erase(RbdRecord::keys_of(lost->vm()).mark); });
  Vmm next = boot();
  EXPECT_THAT(image_.load().blocklisted, ElementsAre(1));
}

TEST_F(RbdMarkTest, AHolderThatComesBackKeepsTheVmFromABootAfterOneThatHasDied) {
  Vmm running = boot();
  cut_off(1);
  Vmm failed = vmm();
  ASSERT_EQ(refusal(failed->take()), "");
  cut_off(2);
  bring_back(1);
  EXPECT_THAT(refusal(vmm()->start()), HasSubstr("has locked"));
  EXPECT_EQ(refusal(running->renew()), "");
  EXPECT_THAT(image_.load().blocklisted, ElementsAre(2));
}

TEST_F(RbdMarkTest, ARenewalWatchesAgainWhenCephHasDroppedTheWatch) {
  Vmm running = boot();
  cut_off(1);
  EXPECT_EQ(refusal(running->renew()), "");
  EXPECT_EQ(running->why_none(), "it cannot watch");
  image_.with([](Image& it) { it.cut_off.clear(); });
  EXPECT_EQ(refusal(running->renew()), "");
  EXPECT_EQ(running->why_none(), "");
  EXPECT_THAT(refusal(vmm()->start()), HasSubstr("has locked"));
}

TEST_F(RbdMarkTest, AHolderThatCannotBeBlocklistedIsReportedAndLeftToTheNextVmm) {
  Vmm lost = boot();
  cut_off(1);
  image_.with([](Image& it) { it.blocklist_error = Error{Error::Kind::kInvalid, "no right"}; });
  Vmm without_right = boot();
  EXPECT_EQ(refusal(without_right->renew()), "");
  EXPECT_EQ(without_right->why_none(), "no right");
  without_right->handle_stop();
  settle(without_right);
  image_.with([](Image& it) { it.blocklist_error.reset(); });
  Vmm next = boot();
  EXPECT_THAT(image_.load().blocklisted, ElementsAre(1));
  EXPECT_EQ(next->why_none(), "");
}

TEST_F(RbdMarkTest, ABootOnACopyOfTheHeaderLeavesTheOriginalsHolderAlone) {
  Vmm original = boot();
  image_.with([](Image& it) {
    it.origin = 3;
    it.watchers.clear();
  });
  Vmm on_the_copy = boot();
  EXPECT_THAT(image_.load().blocklisted, IsEmpty());
}

TEST_F(RbdMarkTest, TheBaseOfARunningVmRefusesOnlyABootThatWouldWriteIt) {
  Vmm running = boot();
  running->set_disks({}, {"rbd:vms/disk"});
  ASSERT_EQ(refusal(running->renew()), "");
  Vmm on_the_base = vmm();
  EXPECT_THAT(refusal(on_the_base->take_to_open()), HasSubstr("on an overlay above rbd:vms/disk"));
  on_the_base->set_disks({}, {"rbd:vms/disk"});
  EXPECT_EQ(refusal(on_the_base->start()), "");
  EXPECT_EQ(refusal(running->renew()), "");
}

TEST_F(RbdMarkTest, ABaseWithoutAMarkIsReservedForADomainUnderAnyName) {
  Vmm running = vmm("db", /*domain=*/5);
  running->set_disks({}, {"rbd:vms/disk"});
  ASSERT_EQ(refusal(running->start()), "");
  ASSERT_EQ(refusal(running->renew()), "");
  EXPECT_THAT(refusal(vmm("renamed", 5)->take_to_open()), HasSubstr("on an overlay above"));
  EXPECT_EQ(refusal(vmm("namesake", 7)->take_to_open()), "");
  cut_off(1);
  EXPECT_EQ(refusal(vmm("db", 5)->take_to_open()), "");
}

TEST_F(RbdMarkTest, AVmRunsAboveABaseThatItMayOnlyRead) {
  image_.with([](Image& it) { it.write_error = Error{Error::Kind::kInvalid, "it may not"}; });
  Vmm running = vmm();
  running->set_disks({}, {"rbd:vms/disk"});
  EXPECT_EQ(refusal(running->start()), "");
  EXPECT_EQ(refusal(running->renew()), "");
}

TEST_F(RbdMarkTest, ARenewalFindsARunOnTheBase) {
  Vmm moved = vmm();
  moved->set_disks({}, {"rbd:vms/disk"});
  moved->probe();
  ASSERT_EQ(refusal(moved->start()), "");
  Vmm on_the_base = boot();
  EXPECT_THAT(refusal(moved->renew()), HasSubstr("is stale"));
}

TEST_F(RbdMarkTest, AGuestThatRebootsKeepsItsLockAndNeedsNoCeph) {
  Vmm rebooting = boot();
  const Image before = image_.load();
  rebooting->handle_guest_end();
  EXPECT_EQ(refusal(rebooting->rehearse_start()), "");
  EXPECT_EQ(refusal(rebooting->start()), "");
  EXPECT_EQ(image_.load().reads + image_.load().writes, before.reads + before.writes);

  rebooting->handle_guest_end();
  EXPECT_THAT(refusal(vmm()->start()), HasSubstr("has locked"));
  rebooting->stop_awaiting_start();
  settle(rebooting);
  Vmm next = boot();
  EXPECT_THAT(refusal(rebooting->start()), HasSubstr("is stale"));
}

TEST_F(RbdMarkTest, TheLockPassesToTheNewClientOfAnImageThatWasOpenedAgain) {
  auto header = std::make_shared<FakeHeader>(image_, 1);
  RbdMark store(MarkStore::Kind::kImage, "rbd:vms/disk", 7, [&] { return header; }, 0s);
  ASSERT_EQ(refusal(store.lock(7, false)), "");
  header->close();
  header = std::make_shared<FakeHeader>(image_, 2);
  ASSERT_EQ(refusal(store.lock(7, false)), "");
  EXPECT_EQ(RbdRecord(*header->get(RbdRecord::keys_of(7)), 1).holder(), 2);
  EXPECT_FALSE(store.has_lapsed_writer());
}

TEST_F(RbdMarkTest, AHolderThatHasLostItsLockUnawaresCannotSaveTheVm) {
  Vmm source = boot();
  ASSERT_EQ(refusal(source->begin_pause()), "");
  cut_off(1);
  Vmm next = boot();
  EXPECT_FALSE(source->handle_saved(bytes("state")));
  EXPECT_THAT(refusal(source->start()), HasSubstr("is stale"));
  EXPECT_EQ(refusal(next->renew()), "");
}

TEST_F(RbdMarkTest, AnImageThatTakesNoWritesStillShowsALaterRun) {
  Vmm stopped = boot();
  stopped->handle_stop();
  settle(stopped);
  Vmm next = boot();
  next->handle_stop();
  settle(next);
  image_.with([](Image& it) { it.write_error = Error{Error::Kind::kNotFound, "it is full"}; });
  EXPECT_THAT(refusal(stopped->start()), HasSubstr("is stale"));
}

TEST_F(RbdMarkTest, AStoppedCopyWithFragileDisksKeepsBootsOff) {
  Vmm stopped = boot();
  stopped->set_fragile(true);
  stopped->handle_stop();
  settle(stopped);
  Vmm second = vmm();
  EXPECT_THAT(refusal(second->take_to_open()), HasSubstr("has it stopped or paused"));
  second->let_go();
  settle(second);
  cut_off(1);
  EXPECT_EQ(refusal(second->take_to_open()), "");
  EXPECT_EQ(refusal(second->start()), "");
  EXPECT_THAT(image_.load().blocklisted, ElementsAre(1));  // It may have had a block job.
}

// Two of the writes take and release the lock.
TEST_F(RbdMarkTest, ABlackoutTakesOneReadAndFourWrites) {
  Vmm source = boot();
  Vmm destination = vmm();
  ASSERT_EQ(refusal(source->begin_pause()), "");
  settle(source);  // The reservation is written before the VM stops.
  const Image before = image_.load();
  source->handle_stop();
  ASSERT_EQ(refusal(source->handle_saved(bytes("state"))), "");
  settle(source);
  ASSERT_EQ(refusal(destination->expect(bytes("state"))), "");
  ASSERT_EQ(refusal(destination->take()), "");
  ASSERT_EQ(refusal(destination->start()), "");
  EXPECT_EQ(image_.load().reads - before.reads, 2);  // One is settle()'s.
  EXPECT_EQ(image_.load().writes - before.writes, 4);
  EXPECT_THAT(refusal(source->start()), HasSubstr("is stale"));
}

TEST_F(RbdMarkTest, ARenewalWritesNothing) {
  Vmm running = boot();
  const Image before = image_.load();
  ASSERT_EQ(refusal(running->renew()), "");
  EXPECT_EQ(image_.load().reads - before.reads, 1);
  EXPECT_EQ(image_.load().writes, before.writes);
}

}  // namespace
}  // namespace pageferry::fence
