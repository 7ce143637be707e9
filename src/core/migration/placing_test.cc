#include "core/migration/destination.h"
#include "core/testing.h"

namespace pageferry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A VM of 128 small pages runs at the destination, which has none of them yet.
class PlacingSmallPages : public testing::Test {
 protected:
  PlacingSmallPages() {
    test_.ledger.advance(Stage::kHandedOver, kStart);
    destination_.emplace(test_.ledger, Settings{}, kStart);
    EXPECT_TRUE(destination_->handle_hello({.lane = kBulkLane}, kStart));
    destination_->handle_resumed({}, kStart);
  }

  // Returns what the lane had to place.
  std::vector<PageRange> keep(ChunkIndex chunk, BlockMask blocks) {
    wire::Frame frame = wire::CleanBitmap{++sequence_, chunk, {&blocks, 1}};
    std::vector<PageRange> sealed;
    EXPECT_TRUE(destination_->begin_frame(kBulkLane, frame, kStart));
    EXPECT_TRUE(destination_->finish_frame(kBulkLane, frame, sealed, kStart));
    for (PageRange pages : sealed) destination_->handle_placed(pages, true, kStart);
    return sealed;
  }

  TestLedger test_{{.role = Role::kDestination}, {{2 * kChunkBytes, kBlockBytes}}};
  std::optional<Destination> destination_;
  Sequence sequence_;
};

TEST_F(PlacingSmallPages, ALanePlacesWhatIsWaitedForAndATaskTheRest) {
  for (uint64_t page : {11, 2, 5, 40}) EXPECT_FALSE(destination_->handle_fault({page}, kStart));
  EXPECT_THAT(keep({0}, 0xf0f), ElementsAre(PageRange{{11}, {12}}, PageRange{{2}, {3}}));

  ASSERT_EQ(destination_->next_task(), Task::kPlace);
  std::vector<PageRange> runs;
  destination_->take_unplaced(runs);
  EXPECT_THAT(runs, ElementsAre(PageRange{{0}, {2}}, PageRange{{3}, {4}}, PageRange{{8}, {11}}));
  EXPECT_EQ(destination_->next_task(), Task::kNone);
}

TEST_F(PlacingSmallPages, AVcpuDoesNotWaitForTheTask) {
  EXPECT_THAT(keep({0}, kAllBlocks), IsEmpty());
  EXPECT_TRUE(destination_->handle_fault({5}, kStart));
}

TEST_F(PlacingSmallPages, NorDoesTheEnd) {
  keep({0}, kAllBlocks);
  keep({1}, kAllBlocks);
  EXPECT_EQ(destination_->stage(), Stage::kCompleted);
}

TEST_F(PlacingSmallPages, APageThatTheKernelHasUnmappedIsNotPlacedTwice) {
  destination_->handle_fault({5}, kStart);
  keep({0}, kAllBlocks);
  ASSERT_TRUE(destination_->handle_fault({5}, kStart));
  destination_->handle_placed({{5}, {6}}, true, kStart);
  EXPECT_EQ(destination_->summary(kStart).placed_twice, 0);
}

TEST_F(PlacingSmallPages, APageThatArrivesAgainIsPlacedTwice) {
  for (uint64_t twice : {0, 1}) {
    std::ranges::fill(test_.memory().subspan(test_.ledger.seals_offset(), 8), std::byte{0});
    destination_->handle_fault({5}, kStart);
    keep({0}, kAllBlocks);
    EXPECT_EQ(destination_->summary(kStart).placed_twice, twice);
  }
}

}  // namespace
}  // namespace pageferry
