#include "memory/huge_reserve.h"

#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>

#include "memory/test_region.h"
#include "os/scratch_dir.h"

namespace pageferry {
namespace {

class HugeReserve : public testing::Test {
 protected:
  void SetUp() override {
    if (!region_) GTEST_SKIP() << "huge pages cannot be had";
  }

  void set_free_pages(int node, int pages) {
    auto folder = nodes_.path() / fmt::format("node{}/hugepages/hugepages-2048kB", node);
    std::filesystem::create_directories(folder);
    std::ofstream(folder / "free_hugepages") << pages;
  }
  bool reserve_on_node_0() {
    RegionFile file = region_->file();
    file.numa = {MPOL_BIND, 1};
    return reserve_huge_pages(must(GuestMemory::map({&file, 1})), nodes_.path());
  }

  const std::unique_ptr<TestRegion> region_ = TestRegion::create(2 * kMiB, 4);
  const ScratchDir nodes_;
};

TEST_F(HugeReserve, AllocatesNothing) {
  GuestMemory memory = region_->map();
  EXPECT_TRUE(reserve_huge_pages(memory));
  EXPECT_EQ(memory.allocated_bytes(0), 0);
}

TEST_F(HugeReserve, FailsForMoreThanTheHostHas) {
  RegionFile file = region_->file();
  file.bytes = (::sysconf(_SC_PHYS_PAGES) * kBlockBytes / kGiB + 1) * kGiB;
  ASSERT_EQ(::ftruncate(file.fd.get(), static_cast<off_t>(file.bytes)), 0);
  EXPECT_FALSE(reserve_huge_pages(must(GuestMemory::map({&file, 1}))));
}

TEST_F(HugeReserve, CountsOnlyThePagesOfItsOwnNodes) {
  set_free_pages(0, 3);
  set_free_pages(1, 100);
  EXPECT_FALSE(reserve_on_node_0());
  *region_->page(0) = 1;
  EXPECT_TRUE(reserve_on_node_0());
}

}  // namespace
}  // namespace pageferry
