#include "memory/huge_page_budget.h"

#include "memory/test_region.h"

namespace pageferry {
namespace {

constexpr uint64_t kPage = kTransparentPageBytes;

struct HugePageBudgetTest : testing::Test {
  std::unique_ptr<TestRegion> region = TestRegion::create(kBlockBytes, 8 * kPage / kBlockBytes);
  GuestMemory memory = region->map();
};

TEST_F(HugePageBudgetTest, CountsEachPageOnceUntilThePromiseIsUsedUp) {
  HugePageBudget budget(memory, 5 * kPage);
  EXPECT_TRUE(budget.take({0, kPage - kBlockBytes, 2 * kBlockBytes}));
  for (uint64_t at = 7 * kPage; at < 8 * kPage; at += kBlockBytes)
    EXPECT_TRUE(budget.take({0, at, kBlockBytes}));
  EXPECT_FALSE(budget.take({0, 4 * kPage, kBlockBytes}));
  EXPECT_TRUE(budget.take({0, 0, kBlockBytes}));
}

TEST_F(HugePageBudgetTest, GoesOnFromWhatAnEarlierAgentHasTaken) {
  ASSERT_TRUE(memory.allocate({0, 0, 2 * kPage}));
  HugePageBudget budget(memory, 5 * kPage);
  EXPECT_TRUE(budget.take({0, 0, 3 * kPage}));
  EXPECT_FALSE(budget.take({0, 4 * kPage, kBlockBytes}));
}

}  // namespace
}  // namespace pageferry
