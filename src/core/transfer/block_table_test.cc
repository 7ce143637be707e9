#include "core/transfer/block_table.h"

#include "core/transfer/test_table.h"

namespace pageferry {
namespace {

TEST_F(BlockTableTest, NothingIsSentBeforeItsScanHasProtectedIt) {
  sweep_->begin_pass();
  EXPECT_FALSE(take_next());
  scan({});
  EXPECT_EQ(sweep().size(), 2);
  EXPECT_TRUE(sweep_->pass_is_done());
}

TEST_F(BlockTableTest, ALaterPassSendsOnlyWhatWasWritten) {
  precopy({});
  std::vector<Piece> pieces = precopy({{0, kChunkBytes + kBlockBytes, kBlockBytes}});
  ASSERT_EQ(pieces.size(), 1);
  EXPECT_EQ(pieces[0].chunk, ChunkIndex{1});
  EXPECT_EQ(pieces[0].blocks, 0b10);
  EXPECT_EQ(pieces[0].comparable, 0b10);
}

TEST_F(BlockTableTest, APieceThatMayHaveHalfArrivedIsSentAgainWithoutComparing) {
  precopy({});
  sweep_->begin_pass();
  scan({{0, 0, kBlockBytes}});
  Piece lost = take_next().value();
  EXPECT_FALSE(sweep_->pass_is_done());
  release(lost);
  Piece again = take_next().value();
  EXPECT_EQ(again.blocks, lost.blocks);
  EXPECT_EQ(again.comparable, 0);
}

TEST_F(BlockTableTest, ABlockThatTheNextPassFindsWrittenWhileItIsOnItsWayIsSentAgain) {
  precopy({});
  sweep_->begin_pass();
  scan({{0, 0, 2 * kBlockBytes}});
  Piece on_its_way = take_next().value();
  EXPECT_FALSE(take_next());
  ASSERT_TRUE(sweep_->pass_is_draining() && !sweep_->pass_is_done());

  sweep_->begin_pass();
  scan({{0, 0, kBlockBytes}});
  EXPECT_FALSE(take_next() || sweep_->pass_is_draining());
  table_->handle_delivered(on_its_way);
  EXPECT_TRUE(sweep_->pass_is_draining());
  EXPECT_EQ(precopy({}).at(0).blocks, 0b1);
}

TEST_F(BlockTableTest, OnlyWhatTheLastScanVouchesForIsKept) {
  precopy({});
  sweep_->begin_last_pass();
  EXPECT_FALSE(take_clean());
  scan({{0, kBlockBytes, kChunkBytes - kBlockBytes}});
  MostOf kept = take_clean().value();
  EXPECT_EQ(std::pair(kept[{0}], kept[{1}]), std::pair(~BlockMask{1}, BlockMask{0}));
  table_->handle_clean_range_delivered(kept.chunks);
  EXPECT_EQ(sweep_->remaining_bytes(), kChunkBytes + kBlockBytes);
  EXPECT_EQ(sweep().size(), 2);
  EXPECT_TRUE(sweep_->pass_is_done());
}

TEST_F(BlockTableTest, AScanOfPrecopyThatEndsAfterThePauseIsNotTheLastScan) {
  precopy({});
  sweep_->begin_pass();
  Scan late = sweep_->next_scan().value();
  sweep_->begin_last_pass();
  sweep_->handle_scanned(late, findings(late, {{0, 0, kBlockBytes}}));
  EXPECT_FALSE(take_clean());
  scan({kEverything});
  EXPECT_EQ(take_clean().value()[{0}], ~BlockMask{1});
}

TEST_F(BlockTableTest, AFaultBeforeTheLastScanTrustsNothing) {
  precopy({});
  sweep_->begin_last_pass();
  EXPECT_EQ(table_->take({0}, 1).value().unchanged, 0);
  scan({kEverything});
  EXPECT_EQ(table_->take({0}, 0b11).value().unchanged, 0b10);
  EXPECT_EQ(take_clean().value()[{0}], ~BlockMask{1});
}

TEST_F(BlockTableTest, AHoleIsSentOnlyIfTheDestinationMayHoldSomethingElse) {
  sweep_->begin_pass();
  scan({});
  release(take_next().value());
  restart_agent();
  sweep_->begin_pass();
  scan_and_find_only_holes();
  EXPECT_THAT(sweep(), testing::ElementsAre(testing::Field(&Piece::chunk, ChunkIndex{0})));

  sweep_->begin_last_pass();
  scan_and_find_only_holes();
  EXPECT_THAT(sweep(), testing::ElementsAre(testing::Field(&Piece::chunk, ChunkIndex{0})));
  EXPECT_EQ(take_clean().value()[{1}], kAllBlocks);
}

TEST_F(BlockTableTest, ARestartedAgentComparesEverything) {
  precopy({});
  restart_agent();
  sweep_->begin_last_pass();
  scan({kEverything});
  EXPECT_FALSE(take_clean());
  Piece piece = take_next().value();
  EXPECT_EQ(piece.unchanged, 0);
  EXPECT_EQ(piece.comparable, kAllBlocks);
}

// Precopy has delivered all of it.
class LargeVmTest : public BlockTableTest {
 protected:
  LargeVmTest() : BlockTableTest({8 * kGiB, 2 * kMiB}) {
    for (sweep_->begin_pass(); sweep_->next_scan(); sweep()) scan({});
  }

  // As a log does it: one scan for all memory.
  void find_one_block_written_in_every(uint64_t chunks) {
    Scan next = sweep_->next_scan().value();
    Findings found(next);
    found.watch = watch_;
    found.chunks.limit = test_.layout.chunk_limit();
    for (ChunkIndex chunk; chunk < found.chunks.limit; chunk = chunk + chunks)
      found.written.push_back({chunk, 1});
    sweep_->handle_scanned(next, found);
  }
};

TEST_F(LargeVmTest, APassLooksOnlyAtWhatWasWritten) {
  sweep_->begin_pass();
  uint64_t before = sweep_->passed_over();
  find_one_block_written_in_every(10'000);
  EXPECT_EQ(sweep().size(), 4);
  EXPECT_TRUE(sweep_->pass_is_done());
  EXPECT_EQ(sweep_->passed_over(), before);
}

TEST_F(LargeVmTest, ARangeEndsWhereItWouldHaveTooManyExceptions) {
  sweep_->begin_last_pass();
  find_one_block_written_in_every(10);
  for (ChunkIndex limit : {ChunkIndex{10 * kMaxExceptions}, test_.layout.chunk_limit()}) {
    ChunkRange chunks = take_clean().value().chunks;
    EXPECT_EQ(chunks.limit, limit);
    table_->handle_clean_range_delivered(chunks);
  }
  EXPECT_TRUE(table_->all_clean_announced());
  EXPECT_EQ(sweep_->remaining_bytes(), 3277 * kBlockBytes);
}

}  // namespace
}  // namespace pageferry
