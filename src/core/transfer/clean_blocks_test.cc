#include "core/transfer/clean_blocks.h"

#include "core/testing.h"

namespace pageferry {
namespace {

constexpr ChunkIndex kFirst{0}, kSecond{1};

class CleanBlocksTest : public testing::Test {
 protected:
  // A scan that finds nothing written.
  void scan(ChunkIndex chunk, WatchId watch, bool last = false) {
    Scan scan{{chunk, chunk + 1}, last};
    Findings found(scan);
    found.watch = watch;
    clean_.handle_scanned(found, last);
  }
  void scan_and_read(ChunkIndex chunk, WatchId watch) {
    scan(chunk, watch);
    clean_.handle_read(chunk, kAllBlocks);
  }

  const Layout layout_{std::vector<RegionShape>{{2 * kChunkBytes, kBlockBytes}}};
  CleanBlocks clean_{layout_};
  std::vector<ChunkBlocks> exceptions_;
};

TEST_F(CleanBlocksTest, ABlockThatWasReadUnderAWatchStaysClean) {
  WatchId watch = clean_.begin_watch();
  scan_and_read(kFirst, watch);
  scan(kFirst, watch);
  scan(kFirst, watch, true);
  EXPECT_EQ(clean_.proven(kFirst, kAllBlocks), kAllBlocks);
}

TEST_F(CleanBlocksTest, AWatchThatBeginsInMidPassCannotSpeakForWhatThePassHasLeftBehind) {
  scan_and_read(kFirst, {});
  WatchId watch = clean_.begin_watch();
  scan_and_read(kSecond, watch);
  scan(kFirst, watch, true);
  EXPECT_EQ(clean_.proven(kFirst, kAllBlocks), 0);
}

TEST_F(CleanBlocksTest, NeitherWatchCanSpeakForAGapBetweenThem) {
  WatchId before = clean_.begin_watch();
  for (ChunkIndex chunk : {kFirst, kSecond}) scan_and_read(chunk, before);
  WatchId after = clean_.begin_watch();
  scan(kFirst, after, true);
  scan(kSecond, before, true);
  MostOf clean = clean_.proven({kFirst, kSecond + 1}, exceptions_);
  EXPECT_EQ(clean[kFirst] | clean[kSecond], 0);
}

TEST_F(CleanBlocksTest, FindingsThatNameNoWatchProveNothing) {
  scan_and_read(kFirst, {});
  scan(kFirst, {});
  EXPECT_EQ(clean_[kFirst], 0);
  scan_and_read(kFirst, clean_.begin_watch());
  scan(kFirst, {});
  EXPECT_EQ(clean_[kFirst], 0);
}

TEST_F(CleanBlocksTest, NothingIsProvenBeforeTheLastScan) {
  scan_and_read(kFirst, clean_.begin_watch());
  EXPECT_DEATH(clean_.proven(kFirst, 1), "proven_");
  EXPECT_DEATH(clean_.proven({kFirst, kSecond}, exceptions_), "proven_");
}

}  // namespace
}  // namespace pageferry
