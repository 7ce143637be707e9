// The fence of a domain that changes its name.
#include <gtest/gtest.h>

#include "os/poll_until.h"
#include "os/scratch_dir.h"
#include "vmm/fence/fence.h"
#include "vmm/fence/name_table.h"

namespace pageferry::fence {
namespace {

constexpr uint64_t kDomain = 0x1001, kOtherDomain = 0x2001;

class RenamedDomainTest : public testing::TestWithParam<bool> {
 protected:
  bool has_directory() const { return GetParam(); }

  // Without a domain, it is a VMM that keeps no record of names, as that of fa98b1fa.
  std::unique_ptr<Fence> vmm(const std::string& name, uint64_t ticket, bool follows_uuid = true) {
    auto fence = std::make_unique<Fence>(name, ticket, Fence::ImageLocks::kOurs,
                                         has_directory() ? storage_.path().native() : "", nullptr,
                                         follows_uuid ? ticket : 0);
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

INSTANTIATE_TEST_SUITE_P(InAnImageOrADirectory, RenamedDomainTest, testing::Bool());

TEST(NameTable, ItForgetsTheOldestDomainsAndStaysWithinItsSize) {
  NameTable table("");
  for (uint32_t domain = 1001; domain < 1100; ++domain) table.note_run(domain, domain + 1);
  EXPECT_EQ(table.bytes().size(), NameTable::kMostBytes);
  EXPECT_EQ(NameTable(table.bytes()).last_key_of(1099), 1100);
  EXPECT_EQ(table.last_key_of(1001), std::nullopt);
}

}  // namespace
}  // namespace pageferry::fence
