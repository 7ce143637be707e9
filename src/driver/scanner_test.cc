#include "driver/scanner.h"

#include <gmock/gmock.h>

namespace pageferry::driver {
namespace {

struct SharedMasks : DirtyLog {
  explicit SharedMasks(ChunkIndex limit)
      : shared(limit.value), index_words(LogIndex::words_for(limit)) {}

  std::span<BlockMask> masks() override { return shared; }
  LogIndex index() override { return {index_words, {shared.size()}}; }
  bool is_indexed() const override { return true; }
  void start(Vmm::Done) override {}
  void collect(ChunkRange, Vmm::Done) override {}

  std::vector<BlockMask> shared;
  std::vector<uint64_t> index_words;
};

// The last scans of a VM whose first pass is over, and that has written one block in every 64th
// chunk since. Each scan is a turn at the core's lock.
std::vector<Findings> last_scans(const Layout& layout) {
  const ChunkRange all{{}, layout.chunk_limit()};
  LogScanner scanner(std::make_unique<SharedMasks>(all.limit), layout, WatchId{1});
  auto scan_all = [&](bool last) {
    scanner.handle_collected({all, last}, all);
    std::vector<Findings> scans;
    for (ChunkIndex from; from < all.limit; from = scans.back().chunks.limit)
      scanner.scan(scans.emplace_back(Scan{layout.clip(from, kStepChunks), last}));
    return scans;
  };
  scan_all(false);
  for (ChunkIndex chunk; chunk < all.limit; chunk = chunk + 64) {
    scanner.log().masks()[chunk.value] = 1;
    scanner.log().index().mark(chunk);
  }
  return scan_all(true);
}

TEST(LogScanner, TheLastScanOfALargeVmTakesFewTurnsAndFindsEveryWrite) {
  const Layout layout(std::vector<RegionShape>(96, {8 * kGiB, 2 * kMiB}));
  const std::vector<Findings> scans = last_scans(layout);
  EXPECT_EQ(scans.size(), 12);
  ChunkIndex next;
  for (const Findings& found : scans) {
    for (auto [chunk, blocks] : found.written) {
      ASSERT_EQ(chunk, std::exchange(next, next + 64));
      ASSERT_TRUE(found.chunks.contains(chunk));
    }
  }
  EXPECT_EQ(next, layout.chunk_limit());
}

// Holes are looked for only by a scan that begins among small pages.
TEST(LogScanner, AScanOfHugePagesStopsWhereSmallOnesBegin) {
  const Layout layout(
      std::vector<RegionShape>{{2 * kGiB, kGiB}, {2 * kGiB, 2 * kMiB}, {2 * kGiB, kBlockBytes}});
  const std::vector<Findings> scans = last_scans(layout);
  ASSERT_EQ(scans.size(), 3);
  EXPECT_EQ(scans[0].chunks.size(), 4 * kStepChunks);
}

}  // namespace
}  // namespace pageferry::driver
