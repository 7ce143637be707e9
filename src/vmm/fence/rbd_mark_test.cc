#include "vmm/fence/rbd_mark.h"

#include <gmock/gmock.h>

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
  std::map<std::string, std::string> values;
  std::map<uint64_t, int> silent_calls;  // How many a client misses before its watch is dropped.
  std::set<uint64_t> watchers, blocklisted;
  std::optional<Error> write_error;
  int reads = 0, writes = 0;
};

class FakeHeader final : public RbdHeader {
 public:
  FakeHeader(Synchronized<Image>& image, uint64_t id) : image_(image), id_(id) {
    image.with([&](Image& it) { it.watchers.insert(id); });
  }

  Client own_client() const override { return {.id = id_}; }
  uint64_t identity() const override { return 1; }
  void replace_at_close(std::string, std::string, std::string) override {}

  Result<std::string> get(const std::string& key) override {
    return image_.with([&](Image& it) {
      ++it.reads;
      return it.values[key];
    });
  }

  Result<bool> replace(const std::string& key, const std::string& before,
                       const std::string& after) override {
    return image_.with([&](Image& it) -> Result<bool> {
      ++it.writes;
      if (it.write_error) return std::unexpected(*it.write_error);
      if (it.values[key] != before) return false;
      it.values[key] = after;
      return true;
    });
  }

  Result<Presence> call(uint64_t client) override {
    return image_.with([&](Image& it) {
      if (it.watchers.contains(client)) return Presence::kAnswers;
      return it.silent_calls[client]-- > 0 ? Presence::kSilent : Presence::kGone;
    });
  }

  Result<> blocklist(const Client& client) override {
    image_.with([&](Image& it) { it.blocklisted.insert(client.id); });
    return {};
  }

 private:
  Synchronized<Image>& image_;
  uint64_t id_;
};

std::span<const std::byte> bytes(std::string_view text) { return std::as_bytes(std::span(text)); }
std::string refusal(const Result<>& result) { return result ? "" : result.error().message; }

// The VMMs are the clients 1, 2 and so on.
class RbdMarkTest : public testing::Test {
 protected:
  using Vmm = std::unique_ptr<Fence>;

  Vmm vmm(const std::string& name = "db") {
    auto open = [header = std::make_shared<FakeHeader>(image_, ++clients_)](
                    MarkStore::Kind kind, const std::string& path, uint32_t vm) {
      return std::make_unique<RbdMark>(kind, path, vm, [header] { return header; }, 0s);
    };
    auto fence = std::make_unique<Fence>(name, 0, Fence::ImageLocks::kTheVmms, "", open);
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
      it.silent_calls[client] = 3;
    });
  }

  void bring_back(uint64_t client) {
    image_.with([&](Image& it) { it.watchers.insert(client); });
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
