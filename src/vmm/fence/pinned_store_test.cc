// The fence of a domain that changes its name.
#include <gtest/gtest.h>

#include "os/poll_until.h"
#include "os/scratch_dir.h"
#include "vmm/fence/fence.h"
#include "vmm/fence/key_table.h"

namespace pageferry::fence {
namespace {

constexpr uint64_t kDomain = 0x1001, kOtherDomain = 0x2001;

class RenamedDomainTest : public testing::TestWithParam<bool> {
 protected:
  bool has_directory() const { return GetParam(); }

  // Without a domain, it is a VMM that keeps no pin, as that of fa98b1fa.
  std::unique_ptr<Fence> vmm(const std::string& name, uint64_t ticket, bool pins = true) {
    auto fence = std::make_unique<Fence>(name, ticket, Fence::ImageLocks::kOurs,
                                         has_directory() ? storage_.path().native() : "", nullptr,
                                         pins ? ticket : 0);
    if (!has_directory()) fence->set_disks({image_});
    return fence;
  }

  std::unique_ptr<Fence> start_first() {
    std::unique_ptr<Fence> first = vmm("db1", kDomain);
    EXPECT_TRUE(first->start());
    poll_until(kNever, 1ms, [&] {
      return !has_directory() || std::filesystem::is_symlink(storage_ / "~0000000000001001");
    });
    return first;
  }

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
  EXPECT_FALSE(vmm("db1", kDomain, /*pins=*/false)->start());
}

TEST_P(RenamedDomainTest, ItAndAVmmWithoutPinsStillHeedEachOther) {
  start_first()->handle_stop();
  const std::unique_ptr<Fence> renamed = vmm("db2", kDomain);
  const std::unique_ptr<Fence> older = vmm("db2", kDomain, /*pins=*/false);
  ASSERT_TRUE(renamed->start());
  EXPECT_FALSE(older->start());
  renamed->handle_stop();
  ASSERT_TRUE(older->start());
  EXPECT_FALSE(vmm("db2", kDomain)->start());
}

INSTANTIATE_TEST_SUITE_P(InAnImageOrADirectory, RenamedDomainTest, testing::Bool());

TEST(KeyTable, OnlyTheFirstNameOfADomainThatHasAnotherNowIsTaken) {
  KeyTable table("");
  for (const uint32_t name : {11, 13, 15}) EXPECT_EQ(table.enter(kDomain, name).key, 11);
  EXPECT_EQ(KeyTable(table.bytes()).enter(kOtherDomain, 13).key, 13);
  EXPECT_NE(KeyTable(table.bytes()).enter(kOtherDomain, 11).key, 11);
  table.enter(kDomain, 11);
  EXPECT_EQ(table.enter(kOtherDomain, 11).key, 11);
}

TEST(KeyTable, ItForgetsTheOldestDomainsAndStaysWithinItsSize) {
  KeyTable table("");
  for (uint64_t domain = 1001; domain < 1100; ++domain) EXPECT_EQ(table.enter(domain, 11).key, 11);
  EXPECT_EQ(table.bytes().size(), KeyTable::kMostBytes);
  EXPECT_EQ(KeyTable(table.bytes()).enter(1099, 13).key, 11);
}

}  // namespace
}  // namespace pageferry::fence
