#include "core/transfer/block_table.h"

#include "core/testing.h"

namespace pageferry {
namespace {

constexpr Extent kEverything{0, 0, 2 * kChunkBytes};

class BlockTableTest : public testing::Test {
 protected:
  explicit BlockTableTest(RegionShape shape = {2 * kChunkBytes, kBlockBytes})
      : test_{{}, {shape}} {}

  // A scan of precopy reports written pages, and the last one unwritten pages.
  Findings findings(const Scan& scan, const std::vector<Extent>& reported) const {
    Findings found(scan);
    found.watch = watch_;
    WrittenPages written(table_->layout(), scan.chunks);
    written.mark(table_->layout().extent(scan.chunks), scan.last);
    for (Extent extent : reported) written.mark(extent, !scan.last);
    found.written = written.list();
    return found;
  }

  void scan(const std::vector<Extent>& reported) {
    Scan next = table_->next_scan().value();
    table_->handle_scanned(next, findings(next, reported));
  }

  void scan_and_find_only_holes() {
    Scan next = table_->next_scan().value();
    Findings found(next);
    found.holes = {next.chunks};
    table_->handle_scanned(next, found);
  }

  std::optional<MostOf> take_clean() { return table_->take_clean_range(exceptions_); }

  void restart_agent() { watch_ = table_.emplace(test_.ledger).begin_watch(); }

  std::optional<Piece> take_next() {
    return table_->take_next({{table_->sweep(), table_->sweep() + 1}});
  }

  // Delivers all that the sweep gives.
  std::vector<Piece> sweep() {
    std::vector<Piece> pieces;
    while (std::optional<Piece> piece = take_next()) {
      table_->handle_delivered(*piece);
      pieces.push_back(*piece);
    }
    return pieces;
  }

  std::vector<Piece> precopy(const std::vector<Extent>& written) {
    table_->begin_pass();
    scan(written);
    return sweep();
  }

  TestLedger test_;
  std::vector<ChunkBlocks> exceptions_;
  std::optional<BlockTable> table_{test_.ledger};
  WatchId watch_ = table_->begin_watch();
};

TEST_F(BlockTableTest, NothingIsSentBeforeItsScanHasProtectedIt) {
  table_->begin_pass();
  EXPECT_FALSE(take_next());
  scan({});
  EXPECT_EQ(sweep().size(), 2);
  EXPECT_TRUE(table_->pass_is_done());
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
  table_->begin_pass();
  scan({{0, 0, kBlockBytes}});
  Piece lost = take_next().value();
  EXPECT_FALSE(table_->pass_is_done());
  table_->release(lost);
  Piece again = take_next().value();
  EXPECT_EQ(again.blocks, lost.blocks);
  EXPECT_EQ(again.comparable, 0);
}

TEST_F(BlockTableTest, ABlockThatTheNextPassFindsWrittenWhileItIsOnItsWayIsSentAgain) {
  precopy({});
  table_->begin_pass();
  scan({{0, 0, 2 * kBlockBytes}});
  Piece on_its_way = take_next().value();
  EXPECT_FALSE(take_next());
  ASSERT_TRUE(table_->pass_is_draining() && !table_->pass_is_done());

  table_->begin_pass();
  scan({{0, 0, kBlockBytes}});
  EXPECT_FALSE(take_next() || table_->pass_is_draining());
  table_->handle_delivered(on_its_way);
  EXPECT_TRUE(table_->pass_is_draining());
  EXPECT_EQ(precopy({}).at(0).blocks, 0b1);
}

class TwoPagesTest : public BlockTableTest {
 protected:
  TwoPagesTest() : BlockTableTest({4 * kMiB, 2 * kMiB}) {}
};

TEST_F(TwoPagesTest, TheFirstPassSendsWhatIsDeferredLastAndItsProgressNeverFalls) {
  table_->defer({0});
  table_->begin_pass();
  scan({});
  std::vector<uint64_t> order;
  std::vector<uint64_t> remaining;
  while (std::optional<Piece> piece = take_next()) {
    table_->handle_delivered(*piece);
    order.push_back(piece->chunk.value);
    remaining.push_back(table_->remaining_bytes());
  }
  EXPECT_THAT(order, testing::ElementsAre(8, 9, 10, 11, 12, 13, 14, 15, 0, 1, 2, 3, 4, 5, 6, 7));
  EXPECT_TRUE(std::ranges::is_sorted(remaining, std::greater()));
  EXPECT_EQ(remaining[7], 2 * kMiB);
  EXPECT_TRUE(table_->pass_is_done());

  table_->defer({0});
  EXPECT_EQ(precopy({{0, 0, 4 * kMiB}}).at(0).chunk, ChunkIndex{0});
}

TEST_F(TwoPagesTest, ALaterPassHasLeftWhatItHasNotSwept) {
  precopy({});
  table_->begin_pass();
  scan({{0, 0, 4 * kMiB}});
  for (uint64_t left = 4 * kMiB; left > 0; left -= kChunkBytes) {
    EXPECT_EQ(table_->remaining_bytes(), left);
    table_->handle_delivered(take_next().value());
  }
  EXPECT_EQ(table_->remaining_bytes(), 0);
}

// Both pages have been sent and written again, and the first is set aside.
class RewrittenTest : public TwoPagesTest {
 protected:
  RewrittenTest() {
    precopy({});
    precopy({kBoth});
    table_->set_aside({0}, true);
  }

  static constexpr Extent kBoth{0, 0, 4 * kMiB};
};

TEST_F(RewrittenTest, PagesThatPrecopyLeavesOutAreSentAfterThePause) {
  table_->begin_pass(true);
  scan({kBoth});
  std::vector<Piece> pieces = sweep();
  EXPECT_EQ(pieces.size(), 8);
  EXPECT_EQ(pieces.at(0).chunk, ChunkIndex{8});
  EXPECT_TRUE(table_->pass_is_done());
  EXPECT_EQ(table_->aside_bytes(), 2 * kMiB);

  table_->begin_last_pass();
  scan({kBoth});
  EXPECT_EQ(take_clean().value()[{0}], 0);
  pieces = sweep();
  EXPECT_EQ(pieces.size(), 8);
  EXPECT_EQ(pieces.at(7).chunk, ChunkIndex{7});
}

TEST_F(RewrittenTest, TheLastPassCanSendWhatLacksLittleFirst) {
  table_->begin_last_pass(Later::kHeavy);
  scan({{0, 2 * kMiB, 2 * kMiB - kBlockBytes}});
  std::vector<Piece> pieces = sweep();
  ASSERT_EQ(pieces.size(), 9);
  EXPECT_EQ(pieces[0].chunk, ChunkIndex{15});
}

TEST_F(BlockTableTest, AHotBlockIsLeftOutUntilItCoolsOrTheVmIsPaused) {
  auto sent_after_writing = [&](uint64_t blocks) {
    table_->begin_pass(false, true);
    scan({{0, 0, blocks * kBlockBytes}});
    std::vector<Piece> pieces = sweep();
    EXPECT_TRUE(table_->pass_is_done());
    return pieces.empty() ? 0 : pieces[0].blocks;
  };
  precopy({});
  EXPECT_EQ(sent_after_writing(2), 0b11);
  EXPECT_EQ(sent_after_writing(3), 0b100);
  EXPECT_EQ(sent_after_writing(1), 0b10);
  EXPECT_EQ(table_->hot_bytes(), 3 * kBlockBytes);
  table_->begin_last_pass();
  scan({kEverything});
  EXPECT_EQ(sweep().at(0).blocks, 0b1);
}

TEST_F(RewrittenTest, TheLastPassCanSendThemAfterTheRest) {
  table_->begin_last_pass(Later::kAside);
  scan({});
  std::vector<Piece> pieces = sweep();
  ASSERT_EQ(pieces.size(), 8);
  EXPECT_EQ(pieces[0].chunk, ChunkIndex{8});
  EXPECT_TRUE(table_->rest_is_delivered() && !table_->pass_is_done());
  table_->include_all();
  EXPECT_EQ(sweep().size(), 8);
  EXPECT_TRUE(table_->pass_is_done());
}

TEST_F(BlockTableTest, OnlyWhatTheLastScanVouchesForIsKept) {
  precopy({});
  table_->begin_last_pass();
  EXPECT_FALSE(take_clean());
  scan({{0, kBlockBytes, kChunkBytes - kBlockBytes}});
  MostOf kept = take_clean().value();
  EXPECT_EQ(std::pair(kept[{0}], kept[{1}]), std::pair(~BlockMask{1}, BlockMask{0}));
  table_->handle_clean_range_delivered(kept.chunks);
  EXPECT_EQ(table_->remaining_bytes(), kChunkBytes + kBlockBytes);
  EXPECT_EQ(sweep().size(), 2);
  EXPECT_TRUE(table_->pass_is_done());
}

TEST_F(BlockTableTest, AScanOfPrecopyThatEndsAfterThePauseIsNotTheLastScan) {
  precopy({});
  table_->begin_pass();
  Scan late = table_->next_scan().value();
  table_->begin_last_pass();
  table_->handle_scanned(late, findings(late, {{0, 0, kBlockBytes}}));
  EXPECT_FALSE(take_clean());
  scan({kEverything});
  EXPECT_EQ(take_clean().value()[{0}], ~BlockMask{1});
}

TEST_F(BlockTableTest, AFaultBeforeTheLastScanTrustsNothing) {
  precopy({});
  table_->begin_last_pass();
  EXPECT_EQ(table_->take({0}, 1).value().unchanged, 0);
  scan({kEverything});
  EXPECT_EQ(table_->take({0}, 0b11).value().unchanged, 0b10);
  EXPECT_EQ(take_clean().value()[{0}], ~BlockMask{1});
}

TEST_F(BlockTableTest, AHoleIsSentOnlyIfTheDestinationMayHoldSomethingElse) {
  table_->begin_pass();
  scan({});
  table_->release(take_next().value());
  restart_agent();
  table_->begin_pass();
  scan_and_find_only_holes();
  EXPECT_THAT(sweep(), testing::ElementsAre(testing::Field(&Piece::chunk, ChunkIndex{0})));

  table_->begin_last_pass();
  scan_and_find_only_holes();
  EXPECT_THAT(sweep(), testing::ElementsAre(testing::Field(&Piece::chunk, ChunkIndex{0})));
  EXPECT_EQ(take_clean().value()[{1}], kAllBlocks);
}

TEST_F(BlockTableTest, ARestartedAgentComparesEverything) {
  precopy({});
  restart_agent();
  table_->begin_last_pass();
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
    for (table_->begin_pass(); table_->next_scan(); sweep()) scan({});
  }

  // As a log does it: one scan for all memory.
  void find_one_block_written_in_every(uint64_t chunks) {
    Scan next = table_->next_scan().value();
    Findings found(next);
    found.watch = watch_;
    found.chunks.limit = test_.layout.chunk_limit();
    for (ChunkIndex chunk; chunk < found.chunks.limit; chunk = chunk + chunks)
      found.written.push_back({chunk, 1});
    table_->handle_scanned(next, found);
  }
};

TEST_F(LargeVmTest, APassLooksOnlyAtWhatWasWritten) {
  table_->begin_pass();
  uint64_t before = table_->passed_over();
  find_one_block_written_in_every(10'000);
  EXPECT_EQ(sweep().size(), 4);
  EXPECT_TRUE(table_->pass_is_done());
  EXPECT_EQ(table_->passed_over(), before);
}

TEST_F(LargeVmTest, ARangeEndsWhereItWouldHaveTooManyExceptions) {
  table_->begin_last_pass();
  find_one_block_written_in_every(10);
  for (ChunkIndex limit : {ChunkIndex{10 * kMaxExceptions}, test_.layout.chunk_limit()}) {
    ChunkRange chunks = take_clean().value().chunks;
    EXPECT_EQ(chunks.limit, limit);
    table_->handle_clean_range_delivered(chunks);
  }
  EXPECT_TRUE(table_->all_clean_announced());
  EXPECT_EQ(table_->remaining_bytes(), 3277 * kBlockBytes);
}

}  // namespace
}  // namespace pageferry
