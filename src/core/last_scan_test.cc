#include "core/migration/test_pair.h"

namespace pageferry {
namespace {

// A VM whose VMM has a log. It is paused, and the test carries out the last scan.
template <uint64_t kPageBytes>
class LastScan : public TestPair {
 protected:
  LastScan() : TestPair({{4 * kMiB, kBlockBytes}, {4 * kMiB, kPageBytes}}) {
    source_->handle_tracking(Tracking::kLog);
  }

  void find_holes_in_all_but_the_first_chunk() {
    while (std::optional<Scan> scan = source_->next_scan()) {
      Findings found(*scan);
      found.holes = {{std::max(scan->chunks.first, ChunkIndex{1}), scan->chunks.limit}};
      source_->handle_scanned(*scan, found, now_);
    }
  }

  // Has the source hear of a fault and of the scan before its urgent lane next takes something.
  bool news_goes_before_a_fault() {
    EXPECT_TRUE(run_until([&] { return destination_->stage() >= Stage::kPaused; }));
    urgent_.sends = bulk_.sends = urgent_.delivers = false;
    find_holes_in_all_but_the_first_chunk();
    EXPECT_TRUE(source_->handle_frame(urgent_.id, wire::Request{{3}, 1}, now_));
    urgent_.sends = true;
    auto is_cargo = [](const wire::Frame& frame) {
      return std::holds_alternative<wire::CleanRange>(frame) ||
             std::holds_alternative<wire::Chunk>(frame);
    };
    EXPECT_TRUE(run_until([&] { return std::ranges::any_of(urgent_.in_transit, is_cargo); }));
    return urgent_.sent.empty();
  }
};

using OnSmallPages = LastScan<kBlockBytes>;
using WithHugePages = LastScan<2 * kMiB>;

TEST_F(OnSmallPages, TheVmRunsBeforeTheLastScan) {
  EXPECT_TRUE(run_until([&] { return runs_at_destination_; }));
  find_holes_in_all_but_the_first_chunk();
  EXPECT_TRUE(run_to_end());
}

TEST_F(WithHugePages, TheVmWaitsForTheLastScan) {
  EXPECT_FALSE(run_until([&] { return runs_at_destination_; }));
  find_holes_in_all_but_the_first_chunk();
  EXPECT_TRUE(run_to_end());
}

TEST_F(OnSmallPages, AFaultGoesBeforeTheNewsOfCleanPages) {
  EXPECT_FALSE(news_goes_before_a_fault());
}

TEST_F(WithHugePages, TheNewsOfCleanPagesGoesBeforeAFault) {
  EXPECT_TRUE(news_goes_before_a_fault());
}

TEST_F(OnSmallPages, AFaultDoesNotWaitForBulkThatHasItsPage) {
  ASSERT_TRUE(run_until([&] { return runs_at_destination_; }));
  find_holes_in_all_but_the_first_chunk();
  ASSERT_TRUE(run_until([&] { return destination_->missing_bytes() == kChunkBytes; }));
  bulk_.delivers = false;
  ASSERT_TRUE(run_until([&] { return !bulk_.sent.empty(); }));
  Instant asked = now_;
  destination_->handle_fault({0}, now_);
  ASSERT_TRUE(run_until([&] { return !placed_.empty(); }));
  EXPECT_LT(now_ - asked, 100us);
  ASSERT_EQ(urgent_.sent.size(), 1);
  EXPECT_EQ(urgent_.sent[0].blocks, 1);

  bulk_.delivers = true;
  EXPECT_TRUE(run_to_end());
  EXPECT_EQ(std::ranges::count(placed_, 0), 1);
}

TEST_F(OnSmallPages, HolesAreNotPlaced) {
  ASSERT_TRUE(run_until([&] { return runs_at_destination_; }));
  find_holes_in_all_but_the_first_chunk();
  ASSERT_TRUE(run_until([&] { return destination_->next_task() == Task::kPlace; }));
  std::vector<PageRange> runs;
  destination_->take_unplaced(runs);
  EXPECT_TRUE(runs.empty());
}

}  // namespace
}  // namespace pageferry
