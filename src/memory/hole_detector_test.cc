#include "memory/hole_detector.h"

#include <sys/mman.h>

#include "memory/pagemap.h"
#include "memory/test_region.h"

namespace pageferry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class HoleDetectorTest : public OnEachPageSize {
 protected:
  void SetUp() override {
    OnEachPageSize::SetUp();
    if (IsSkipped()) return;
    memory_ = region_->map();
    witness_ = must(HoleDetector::open(pagemap_, memory_->files()));
  }

  std::vector<Extent> unpunched() {
    std::vector<Extent> runs;
    must(witness_->unpunched(region_->pages(0, kPages), [&](Extent run) { runs.push_back(run); }));
    return runs;
  }

  const Fd pagemap_ = must(open_own_pagemap());
  std::optional<GuestMemory> memory_;
  std::optional<HoleDetector> witness_;
};
INSTANTIATE_TEST_SUITE_P(, HoleDetectorTest, OnEachPageSize::sizes());

TEST_P(HoleDetectorTest, VouchesOnlyForWatchedPagesWhateverTheVmmWritesOrDrops) {
  *region_->page(0) = 1;
  EXPECT_THAT(unpunched(), IsEmpty());
  witness_->watch(region_->pages(0, kPages));
  *region_->page(1) = 1;
  ASSERT_EQ(::madvise(region_->page(0), region_->bytes(), MADV_DONTNEED), 0);
  EXPECT_THAT(unpunched(), ElementsAre(region_->pages(0, kPages)));
}

TEST_P(HoleDetectorTest, RemembersAHoleThatTheVmmAndTheAgentHaveReadSince) {
  witness_->watch(region_->pages(0, kPages));
  must(punch_out({region_->file().fd, 2 * GetParam(), GetParam()}));
  ASSERT_EQ(::madvise(region_->page(5), GetParam(), MADV_REMOVE), 0);
  for (uint64_t page = 0; page < kPages; ++page) region_->read(page);
  must(memory_->prefault(region_->pages(0, kPages)));
  EXPECT_THAT(unpunched(),
              ElementsAre(region_->pages(0, 2), region_->pages(3, 2), region_->pages(6, 2)));
}

}  // namespace
}  // namespace pageferry
