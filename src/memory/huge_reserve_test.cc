#include "memory/huge_reserve.h"

#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>
#include <future>

#include "memory/test_region.h"
#include "os/scratch_dir.h"

namespace pageferry {
namespace {

constexpr uint64_t kPageBytes = 2 * kMiB;

// An arriving VM of four huge pages.
struct Arrival {
  Arrival(HugeReserve& reserve, const TestRegion& region, uint64_t nodes = 0)
      : memory(map_on(region, nodes)), claim(reserve, memory) {}

  static GuestMemory map_on(const TestRegion& region, uint64_t nodes) {
    RegionFile file = region.file();
    file.numa = {MPOL_BIND, nodes};
    return must(GuestMemory::map({&file, 1}));
  }
  bool allocate(uint64_t first, uint64_t pages) {
    return claim.allocate({0, first * kPageBytes, pages * kPageBytes}).has_value();
  }

  GuestMemory memory;
  HugeReserve::Claim claim;
};

class HugeReserveTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!region_ || !other_) GTEST_SKIP() << "huge pages cannot be had";
  }

  void write(const std::string& name, const auto& content) {
    std::filesystem::create_directories((root_.path() / name).parent_path());
    std::ofstream(root_.path() / name) << content;
  }
  void set_free_pages(int on_node_0, int on_node_1) {
    constexpr auto kFile =
        "sys/devices/system/node/node{}/hugepages/hugepages-2048kB/free_hugepages";
    write(fmt::format(kFile, 0), on_node_0);
    write(fmt::format(kFile, 1), on_node_1);
  }
  // The limit is on the parent of the agent's cgroup.
  void set_cgroup_pages(int limit, int used) {
    write("proc/self/cgroup", "1:cpu:/other\n0::/system.slice/agent.service\n");
    write("sys/fs/cgroup/system.slice/agent.service/hugetlb.2MB.max", "max\n");
    write("sys/fs/cgroup/system.slice/hugetlb.2MB.max", limit * kPageBytes);
    write("sys/fs/cgroup/system.slice/hugetlb.2MB.current", used * kPageBytes);
  }
  bool is_promised(const TestRegion& region, uint64_t nodes = 0) {
    return Arrival(reserve_, region, nodes).claim.make();
  }

  const std::unique_ptr<TestRegion> region_ = TestRegion::create(kPageBytes, 4);
  const std::unique_ptr<TestRegion> other_ = TestRegion::create(kPageBytes, 4);
  const ScratchDir root_;
  HugeReserve reserve_{root_.path()};
};

TEST_F(HugeReserveTest, AllocatesNothing) {
  EXPECT_TRUE(is_promised(*region_));
  EXPECT_EQ(region_->map().allocated_bytes(0), 0);
}

TEST_F(HugeReserveTest, FailsForMoreThanTheHostHas) {
  RegionFile file = region_->file();
  file.bytes = (::sysconf(_SC_PHYS_PAGES) * kBlockBytes / kGiB + 1) * kGiB;
  ASSERT_EQ(::ftruncate(file.fd.get(), static_cast<off_t>(file.bytes)), 0);
  GuestMemory memory = must(GuestMemory::map({&file, 1}));
  EXPECT_FALSE(HugeReserve::Claim(reserve_, memory).make());
}

TEST_F(HugeReserveTest, CountsOnlyThePagesOfItsOwnNodes) {
  set_free_pages(3, 100);
  EXPECT_FALSE(is_promised(*region_, 0b01));
  *region_->page(0) = 1;
  EXPECT_TRUE(is_promised(*region_, 0b01));
}

TEST_F(HugeReserveTest, PromisesNoPageOfANodeTwice) {
  set_free_pages(7, 4);
  Arrival first(reserve_, *region_, 0b01);
  ASSERT_TRUE(first.claim.make());
  EXPECT_FALSE(is_promised(*other_, 0b01));
  EXPECT_FALSE(is_promised(*other_, 0b11)) << "it might take the first VM's pages";
  EXPECT_TRUE(is_promised(*other_, 0b10));
  first.claim.withdraw();
  EXPECT_TRUE(is_promised(*other_, 0b01));
}

TEST_F(HugeReserveTest, PromisesNoMoreThanTheCgroupAllows) {
  set_cgroup_pages(10, 7);
  EXPECT_FALSE(is_promised(*region_));
  set_cgroup_pages(10, 3);
  Arrival first(reserve_, *region_);
  EXPECT_TRUE(first.claim.make());
  EXPECT_FALSE(is_promised(*other_));
  set_cgroup_pages(10, 2);
  EXPECT_TRUE(is_promised(*other_));
}

TEST_F(HugeReserveTest, AVmThatDoesNotFitAllocatesOnlyAfterThoseAheadOfIt) {
  set_free_pages(7, 100);
  Arrival first(reserve_, *region_, 0b01), second(reserve_, *other_, 0b01);
  ASSERT_TRUE(first.claim.make());
  ASSERT_FALSE(second.claim.make());
  auto had = std::async(std::launch::async, [&] { return second.allocate(0, 4); });
  EXPECT_TRUE(first.allocate(0, 3));
  EXPECT_EQ(had.wait_for(50ms), std::future_status::timeout);
  EXPECT_EQ(second.memory.allocated_bytes(0), 0);
  EXPECT_TRUE(first.allocate(3, 1));
  EXPECT_TRUE(had.get());
}

TEST_F(HugeReserveTest, NoWaitingVmTakesPromisedPagesAsTheAgentStops) {
  set_free_pages(7, 100);
  Arrival first(reserve_, *region_, 0b01), second(reserve_, *other_, 0b01);
  ASSERT_TRUE(first.claim.make());
  ASSERT_FALSE(second.claim.make());
  auto had = std::async(std::launch::async, [&] { return second.allocate(0, 4); });
  reserve_.close();
  first.claim.withdraw();
  EXPECT_EQ(had.wait_for(50ms), std::future_status::timeout);
  second.claim.withdraw();
  EXPECT_FALSE(had.get());
  EXPECT_EQ(second.memory.allocated_bytes(0), 0);
}

TEST_F(HugeReserveTest, ANeighboursPagesInASharedFileAreNotTheVmsOwn) {
  set_free_pages(1, 100);
  *region_->page(2) = *region_->page(3) = 1;
  RegionFile file = region_->file();
  file.bytes = 2 * kPageBytes;
  file.numa = {MPOL_BIND, 0b01};
  GuestMemory memory = must(GuestMemory::map({&file, 1}));
  EXPECT_FALSE(HugeReserve::Claim(reserve_, memory).make());
}

TEST_F(HugeReserveTest, VmsThatFitDoNotWaitForEachOther) {
  set_free_pages(8, 100);
  Arrival first(reserve_, *region_, 0b01), second(reserve_, *other_, 0b01);
  ASSERT_TRUE(first.claim.make());
  ASSERT_TRUE(second.claim.make());
  EXPECT_TRUE(second.allocate(0, 4));
}

TEST_F(HugeReserveTest, AWaitEndsWhenEitherVmWithdraws) {
  set_free_pages(7, 100);
  for (bool first_withdraws : {false, true}) {
    Arrival first(reserve_, *region_, 0b01), second(reserve_, *other_, 0b01);
    ASSERT_TRUE(first.claim.make());
    ASSERT_FALSE(second.claim.make());
    auto had = std::async(std::launch::async, [&] { return second.allocate(0, 4); });
    (first_withdraws ? first : second).claim.withdraw();
    EXPECT_EQ(had.get(), first_withdraws);
  }
}

}  // namespace
}  // namespace pageferry
