// What a mark that is full still knows.
#include <gmock/gmock.h>

#include <memory>
#include <random>
#include <thread>

#include "os/scratch_dir.h"
#include "vmm/fence/fence.h"

namespace pageferry::fence {
namespace {

using testing::HasSubstr;
using Vmm = std::unique_ptr<Fence>;

std::span<const std::byte> bytes(std::string_view text) { return std::as_bytes(std::span(text)); }
std::string refusal(const Result<>& result) { return result ? "" : result.error().message; }

uint64_t unix_ms_now() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

// All VMs share one volume. Each lies on a base, so that a save adds all the entries that it can.
class CrowdedMarkTest : public testing::Test {
 protected:
  Vmm vmm(const std::string& name) {
    auto fence = std::make_unique<Fence>(name, 0, Fence::ImageLocks::kOurs, "");
    fence->set_disks({volume_}, {base_});
    return fence;
  }

  Vmm boot(const std::string& name) {
    Vmm booted = vmm(name);
    EXPECT_EQ(refusal(booted->start()), "");
    return booted;
  }

  void boot_others(int count) {
    while (count-- > 0) boot(fmt::format("other{}", ++draws_));
  }

  struct Saved {
    std::string state;
    Move move;
  };

  Saved save(const Vmm& source) {
    // It began a minute ago, and so before any time that the mark has.
    const Saved saved{std::to_string(++draws_),
                      {.id = draws_ << 40, .began_unix_ms = unix_ms_now() - 60'000}};
    source->set_move(saved.move);
    EXPECT_EQ(refusal(source->begin_pause()), "");
    EXPECT_EQ(refusal(source->handle_saved(bytes(saved.state))), "");
    return saved;
  }

  // The VM stands still afterwards.
  Vmm receive(const std::string& name, const Saved& saved) {
    Vmm destination = vmm(name);
    destination->set_move(saved.move);
    EXPECT_EQ(refusal(destination->expect(bytes(saved.state))), "");
    EXPECT_EQ(refusal(destination->take()), "");
    destination->handle_resumed();
    destination->let_go();
    return destination;
  }

  ScratchDir storage_;
  const std::string volume_ = storage_.write("volume", "");
  const std::string base_ = storage_.write("base", "");
  uint64_t draws_ = 0;
};

TEST_F(CrowdedMarkTest, ASavedFileStaysStaleAfterAnyNumberOfTheVmmsOwnMigrations) {
  Vmm owner = boot("db");
  for (int stream = 0; stream < 100; ++stream) {
    owner->handle_stop();
    owner->note_stream(bytes(std::to_string(stream)), /*is_to_file=*/stream == 0);
    owner = vmm("db");
    ASSERT_EQ(refusal(owner->follow_stream(bytes(std::to_string(stream)))), "");
    ASSERT_EQ(refusal(owner->start()), "");
  }
  owner.reset();
  EXPECT_THAT(refusal(vmm("db")->follow_stream(bytes("0"))), HasSubstr("is stale"));
}

TEST_F(CrowdedMarkTest, ARunningVmThatWasCrowdedOutGetsItsEntryBackAtItsRenewal) {
  Vmm running = boot("db");
  auto has_entry = [&] {
    return MarkFile(MarkFile::Kind::kImage, volume_).peek().latest(running->vm()) != nullptr;
  };
  boot_others(40);
  ASSERT_FALSE(has_entry());
  EXPECT_EQ(refusal(running->renew()), "");
  EXPECT_TRUE(has_entry());
}

TEST_F(CrowdedMarkTest, AVmMovesAfterManyOthersHaveUsedItsVolume) {
  boot_others(40);
  Vmm source = boot("db");
  Vmm destination = receive("db", save(source));
  EXPECT_EQ(destination->why_none(), "");
  EXPECT_EQ(refusal(source->check()), "");
  EXPECT_EQ(refusal(destination->start()), "");
  EXPECT_THAT(refusal(source->check()), HasSubstr("is stale"));
}

TEST_F(CrowdedMarkTest, ItsSavedStateIsStillRefusedAfterBoots) {
  boot_others(40);
  const Saved saved = save(boot("db"));
  for (int boots = 0; boots < 40; ++boots) boot("db");
  EXPECT_THAT(refusal(vmm("db")->expect(bytes(saved.state))), HasSubstr("is stale"));
}

TEST_F(CrowdedMarkTest, ManyVmsArePausedAtOnce) {
  std::vector<std::pair<Vmm, Saved>> moves(40);
  for (size_t vm = 0; vm < moves.size(); ++vm) moves[vm].first = boot(std::to_string(vm));
  for (auto& [source, saved] : moves) saved = save(source);
  for (size_t vm = 0; vm < moves.size(); ++vm) {
    EXPECT_EQ(refusal(receive(std::to_string(vm), moves[vm].second)->start()), "");
    EXPECT_THAT(refusal(moves[vm].first->check()), HasSubstr("is stale"));
  }
}

TEST_F(CrowdedMarkTest, SnapshotsOfAStoppedGuestDoNotMakeItStale) {
  Vmm stopped = boot("db");
  stopped->handle_stop();
  for (int snapshots = 0; snapshots < 40; ++snapshots) {
    stopped->note_stream(bytes("clock"));
    stopped->forget_stream();
  }
  EXPECT_EQ(refusal(stopped->check()), "");
  boot("db");
  EXPECT_THAT(refusal(stopped->check()), HasSubstr("is stale"));
}

TEST_F(CrowdedMarkTest, AnArrivalStaysStaleWhenAnotherVmDropsItsEntry) {
  boot_others(40);
  Vmm source = boot("db"), arrived = vmm("db");
  source->handle_stop();
  arrived->handle_arrival();
  ASSERT_TRUE(source->start());
  source.reset();
  boot_others(1);
  EXPECT_THAT(refusal(arrived->start()), HasSubstr("is stale"));
}

TEST_F(CrowdedMarkTest, ASavedFileIsRefusedAfterAnyNumberOfMoves) {
  Vmm owner = boot("db");
  owner->handle_stop();
  owner->note_stream(bytes("clock"), /*is_to_file=*/true);
  owner = boot("db");
  for (int moves = 0; moves < 100; ++moves) {
    owner = receive("db", save(owner));
    ASSERT_TRUE(owner->start());
  }
  owner.reset();
  EXPECT_THAT(refusal(vmm("db")->follow_stream(bytes("clock"))), HasSubstr("is stale"));
}

TEST_F(CrowdedMarkTest, ABootFindsTheLastRunAfterAnyNumberOfMoves) {
  auto has_missed_it = [this](const Move& departure) {
    Vmm fresh = vmm("db");
    return !fresh->take() || fresh->has_missed_last_run(departure);
  };
  Vmm owner = boot("db");
  const Saved first = save(owner);
  owner = receive("db", first);
  // Only the times of the saves below are later than this.
  std::this_thread::sleep_for(2ms);
  const Move departure{.id = first.move.id, .began_unix_ms = unix_ms_now()};
  std::this_thread::sleep_for(2ms);
  for (int moves = 0; moves < 100; ++moves) {
    owner = receive("db", save(owner));
    ASSERT_TRUE(owner->start());
  }
  owner.reset();
  EXPECT_FALSE(has_missed_it(departure));
  EXPECT_TRUE(has_missed_it({.id = ++draws_ << 40, .began_unix_ms = unix_ms_now()}));
}

TEST_F(CrowdedMarkTest, TheLastRunnerIsFreshAfterAnyHistory) {
  for (size_t vms : {1, 3, 12, 40}) {
    std::mt19937 random(vms);
    std::vector<Vmm> owners(vms);
    for (int step = 0; step < 600 && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("{} VMs, step {}", vms, step));
      const size_t vm = random() % vms;
      const std::string name = fmt::format("{} of {}", vm, vms);
      Vmm& owner = owners[vm];
      switch (owner ? random() % 7 : 0) {
        case 0:
          if (owner) owner->handle_stop();
          if (Vmm old = std::exchange(owner, boot(name))) {
            owner->handle_stop();  // Or the old copy would wait for its lock.
            EXPECT_THAT(refusal(old->check()), HasSubstr("is stale"));
            EXPECT_EQ(refusal(owner->start()), "");
          }
          break;
        case 1:
          owner->handle_stop();
          break;
        case 2:
          save(owner);  // The move fails.
          [[fallthrough]];
        case 3:
          EXPECT_EQ(refusal(owner->start()), "");
          break;
        case 4:
          owner->handle_stop();
          owner->note_stream(bytes(std::to_string(step)));
          owner->forget_stream();
          break;
        default: {
          const Saved saved = save(owner);
          boot_others(static_cast<int>(random() % 3));
          owner = receive(name, saved);
        }
      }
      for (const Vmm& one : owners) EXPECT_EQ(one ? refusal(one->check()) : "", "");
    }
  }
}

}  // namespace
}  // namespace pageferry::fence
