// The fence of a domain that changes its name.
#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "os/poll_until.h"
#include "os/scratch_dir.h"
#include "vmm/fence/fence.h"
#include "vmm/fence/name_table.h"

namespace pageferry::fence {
namespace {

constexpr uint64_t kDomain = 0x1001, kOtherDomain = 0x2001;

// A thread of its own makes the link in a fence directory.
void await_links() {
  poll_until(kNever, 1ms, [] {
    return std::ranges::none_of(std::filesystem::directory_iterator("/proc/self/task"),
                                [](const auto& thread) {
                                  std::string name;
                                  std::ifstream(thread.path() / "comm") >> name;
                                  return name == "pf-name";
                                });
  });
}

class RenamedDomainTest : public testing::TestWithParam<bool> {
 protected:
  void TearDown() override { await_links(); }

  bool has_directory() const { return GetParam(); }

  // Without a domain, it is a VMM that keeps no record of names, as that of fa98b1fa.
  std::unique_ptr<Fence> vmm(const std::string& name, uint64_t ticket, bool follows_uuid = true) {
    auto fence = std::make_unique<Fence>(name, ticket, Fence::ImageLocks::kOurs,
                                         has_directory() ? storage_.path().native() : "", nullptr,
                                         follows_uuid ? ticket : 0);
    if (!has_directory()) fence->set_disks({image_});
    return fence;
  }

  std::unique_ptr<Fence> start_as(const std::string& name) {
    std::unique_ptr<Fence> started = vmm(name, kDomain);
    EXPECT_TRUE(started->start());
    await_links();
    return started;
  }

  std::unique_ptr<Fence> start_first() { return start_as("db1"); }

  ScratchDir storage_;
  const std::string image_ = storage_.write("image", "");
};

TEST_P(RenamedDomainTest, ItDoesNotStartBesideItself) {
  const std::unique_ptr<Fence> first = start_first();
  EXPECT_FALSE(vmm("db2", kDomain)->start());
}

TEST_P(RenamedDomainTest, ARunUnderAnotherNameMakesAStoppedCopyStale) {
  const std::unique_ptr<Fence> first = start_first();
  first->handle_stop();
  const std::unique_ptr<Fence> second = vmm("db2", kDomain);
  ASSERT_TRUE(second->start());
  second->handle_stop();
  EXPECT_FALSE(first->check_not_stale());
  EXPECT_TRUE(second->start());
}

TEST_P(RenamedDomainTest, AnotherDomainMayTakeItsFormerName) {
  start_first()->handle_stop();
  const std::unique_ptr<Fence> renamed = vmm("db2", kDomain);
  ASSERT_TRUE(renamed->start());
  EXPECT_TRUE(vmm("db1", kOtherDomain)->start());
  EXPECT_TRUE(renamed->renew());
}

TEST_P(RenamedDomainTest, ADomainThatKeepsItsNameKeepsTheKeyOfEarlierReleases) {
  const std::unique_ptr<Fence> first = start_first();
  EXPECT_FALSE(vmm("db1", kDomain, /*follows_uuid=*/false)->start());
}

TEST_P(RenamedDomainTest, ItAndAVmmThatGoesByNamesAloneHeedEachOther) {
  start_first()->handle_stop();
  const std::unique_ptr<Fence> renamed = vmm("db2", kDomain);
  const std::unique_ptr<Fence> older = vmm("db2", kDomain, /*follows_uuid=*/false);
  ASSERT_TRUE(renamed->start());
  EXPECT_FALSE(older->start());
  renamed->handle_stop();
  ASSERT_TRUE(older->start());
  EXPECT_FALSE(vmm("db2", kDomain)->start());
}

TEST_P(RenamedDomainTest, TheOtherDomainMayAlsoBeTheFirstToStart) {
  start_first()->handle_stop();
  const std::unique_ptr<Fence> other = vmm("db1", kOtherDomain);
  ASSERT_TRUE(other->start());
  EXPECT_TRUE(vmm("db2", kDomain)->start());
  EXPECT_TRUE(other->renew());
}

TEST_P(RenamedDomainTest, AStartThatIsOnlyTriedLeavesTheOtherNamesCopyFresh) {
  const std::unique_ptr<Fence> first = start_first();
  first->handle_stop();
  const std::unique_ptr<Fence> second = vmm("db2", kDomain);
  ASSERT_TRUE(second->take());
  second->let_go();
  EXPECT_TRUE(first->start());
}

TEST_P(RenamedDomainTest, ABootThatWaitsDoesNotStartBesideALaterOneUnderAnotherName) {
  start_first()->handle_stop();
  const std::unique_ptr<Fence> waiting = vmm("db1", kDomain);
  ASSERT_TRUE(waiting->take_to_open());
  waiting->let_go();
  const std::unique_ptr<Fence> renamed = start_as("db2");
  EXPECT_FALSE(waiting->rehearse_start());
  EXPECT_FALSE(waiting->start());
  renamed->handle_stop();
  EXPECT_TRUE(waiting->start());
  EXPECT_FALSE(renamed->check_not_stale());
}

TEST_P(RenamedDomainTest, ACopyThatArrivedPausedUnderANewNameIsStaleAfterARunUnderAnyOther) {
  for (const char* name : {"db1", "db3"}) {
    start_as("db1")->handle_stop();
    const std::unique_ptr<Fence> arrived = vmm("db2", kDomain);
    arrived->handle_arrival();
    ASSERT_TRUE(arrived->check());
    start_as(name)->handle_stop();
    EXPECT_FALSE(arrived->check_not_stale()) << name;
    EXPECT_FALSE(arrived->start()) << name;
  }
}

TEST_P(RenamedDomainTest, WhatItsSourceNotesBeforeItArrivesIsNoRun) {
  const std::unique_ptr<Fence> source = start_first();
  const std::unique_ptr<Fence> arrived = vmm("db2", kDomain);
  arrived->probe();
  source->handle_stop();
  source->note_stream(std::as_bytes(std::span("stream")));
  arrived->handle_arrival();
  EXPECT_TRUE(arrived->start());
  EXPECT_FALSE(source->check_not_stale());
}

INSTANTIATE_TEST_SUITE_P(InAnImageOrADirectory, RenamedDomainTest, testing::Bool());

// The domain db1 is renamed db2. VMMs that keep no record of names, as those of fa98b1fa, use
// "db1".
class ReusedNameTest : public testing::Test {
 protected:
  std::unique_ptr<Fence> vmm(const std::string& name, uint64_t domain) {
    std::this_thread::sleep_for(2ms);  // A mark keeps its times in milliseconds.
    auto fence = std::make_unique<Fence>(name, 0, Fence::ImageLocks::kTheVmms, "", nullptr, domain);
    fence->set_disks(disks_, {}, is_shared_ ? disks_ : std::vector<std::string>());
    return fence;
  }

  std::unique_ptr<Fence> started(const std::string& name, uint64_t domain) {
    std::unique_ptr<Fence> fence = vmm(name, domain);
    EXPECT_TRUE(fence->start());
    return fence;
  }

  ScratchDir storage_;
  const std::vector<std::string> disks_{storage_.write("image", "")};
  bool is_shared_ = true;
};

TEST_F(ReusedNameTest, ARenamedDomainStartsBesideANewOneOnASharedDisk) {
  started("db1", kDomain)->handle_stop();
  const std::unique_ptr<Fence> newcomer = started("db1", 0);
  EXPECT_TRUE(vmm("db2", kDomain)->start());
  EXPECT_TRUE(newcomer->renew());
}

TEST_F(ReusedNameTest, ARenamedDomainLeavesTheNewOnesStoppedCopyFresh) {
  started("db1", kDomain)->handle_stop();
  const std::unique_ptr<Fence> newcomer = started("db1", 0);
  newcomer->handle_stop();
  EXPECT_TRUE(vmm("db2", kDomain)->start());
  EXPECT_TRUE(newcomer->start());
}

TEST_F(ReusedNameTest, OnADiskThatIsNotSharedTheOldNameIsTheDomainItself) {
  is_shared_ = false;
  started("db1", kDomain)->handle_stop();
  const std::unique_ptr<Fence> itself = started("db1", 0);
  EXPECT_FALSE(vmm("db2", kDomain)->start());
}

TEST_F(ReusedNameTest, ADomainThatHasMovedToSuchAVmmIsStillFollowed) {
  const auto state = std::as_bytes(std::span("state"));
  const std::unique_ptr<Fence> source = started("db1", kDomain), destination = vmm("db1", 0);
  ASSERT_TRUE(source->begin_pause() && source->handle_saved(state));
  ASSERT_TRUE(destination->expect(state) && destination->start());
  EXPECT_FALSE(vmm("db2", kDomain)->start());
}

TEST_F(ReusedNameTest, TheDomainsOwnLaterBootsAndArrivalsAreStillFollowed) {
  started("db1", kDomain)->handle_stop();
  std::unique_ptr<Fence> again = started("db1", kDomain);
  EXPECT_FALSE(vmm("db2", kDomain)->start());
  again.reset();
  const std::unique_ptr<Fence> arrived = vmm("db1", kDomain);
  arrived->handle_arrival();
  started("db2", kDomain);
  EXPECT_FALSE(arrived->check_not_stale());
}

TEST(NameTable, ItForgetsTheOldestDomainsAndStaysWithinItsSize) {
  NameTable table("");
  for (uint32_t domain = 1001; domain < 1100; ++domain) table.note_run(domain, {domain + 1});
  EXPECT_EQ(table.bytes().size(), NameTable::kMostBytes);
  EXPECT_EQ(NameTable(table.bytes()).last_run_of(1099), NameTable::Run{1100});
  EXPECT_EQ(table.last_run_of(1001), std::nullopt);
}

}  // namespace
}  // namespace pageferry::fence
