#include "driver/scanner.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include "core/handover/ledger.h"
#include "core/transfer/supply.h"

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

// A paused VM that waits for the rest of its memory. The destination holds all of it, but the guest
// has since written one block of one chunk in each part of its log.
class LargePausedVmTest : public testing::Test {
 protected:
  static constexpr ChunkIndex kFirst{5}, kSecond{kPartChunks + 5};

  LargePausedVmTest() {
    const ChunkRange all{{}, layout_.chunk_limit()};
    sweep_.begin_pass();
    scanner_.handle_collected({all}, all);
    Findings found({all});
    scanner_.scan(found);
    sweep_.handle_scanned({all}, found);
    send_what_is_due();
    sweep_.await_rest();
    sweep_.begin_last_pass();
  }
  ~LargePausedVmTest() override { ::munmap(memory_, bytes_); }

  void collect_and_scan() {
    const Scan scan = sweep_.next_scan().value();
    if (std::optional<ChunkRange> chunks = scanner_.to_collect(scan)) {
      for (ChunkIndex chunk : {kFirst, kSecond}) {
        if (!chunks->contains(chunk)) continue;
        scanner_.log().masks()[chunk.value] = 1;
        scanner_.log().index().mark(chunk);
      }
      scanner_.handle_collected(scan, *chunks);
    }
    Findings found(scan);
    scanner_.scan(found);
    sweep_.handle_scanned(scan, found);
  }

  std::vector<ChunkBlocks> send_what_is_due() {
    std::vector<ChunkBlocks> sent;
    while (sweep_.can_go_on()) {
      if (auto piece = sweep_.take_next({{sweep_.position(), sweep_.position() + 1}})) {
        table_.handle_delivered(*piece);
        sent.push_back({piece->chunk, piece->blocks});
      }
    }
    return sent;
  }

  const Layout layout_{
      std::vector<RegionShape>{{(kPartChunks + kStepChunks) * kChunkBytes, 2 * kMiB}}};
  // Nearly all of it is for fingerprints, and is never touched.
  const size_t bytes_ = Ledger::bytes_for(Role::kSource, layout_);
  void* const memory_ =
      ::mmap(nullptr, bytes_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  Ledger ledger_ = Ledger::create({static_cast<std::byte*>(memory_), bytes_}, layout_, {});
  BlockTable table_{ledger_};
  Sweep sweep_{table_};
  Supply supply_{table_, sweep_};
  LogScanner scanner_{std::make_unique<SharedMasks>(layout_.chunk_limit()), layout_,
                      sweep_.begin_watch()};
};

TEST_F(LargePausedVmTest, WrittenBlocksLeaveBeforeTheWholeLogIsInAndNothingIsCalledClean) {
  collect_and_scan();
  EXPECT_THAT(send_what_is_due(), testing::ElementsAre(ChunkBlocks{kFirst, 1}));
  EXPECT_FALSE(table_.has_clean_range());
  while (sweep_.next_scan()) collect_and_scan();
  EXPECT_THAT(send_what_is_due(), testing::ElementsAre(ChunkBlocks{kSecond, 1}));
}

TEST_F(LargePausedVmTest, AllMemoryIsComparedIfTheLogFailsAfterAPreview) {
  collect_and_scan();
  send_what_is_due();
  while (std::optional<Scan> scan = sweep_.next_scan())
    sweep_.handle_scanned(*scan, Findings(*scan));
  send_what_is_due();
  EXPECT_TRUE(sweep_.pass_is_done());
}

TEST_F(LargePausedVmTest, CleanRangesAreBulkUntilTheHandover) {
  while (sweep_.next_scan()) collect_and_scan();
  EXPECT_TRUE(supply_.has_clean_range(Channel::kBulk));
  EXPECT_FALSE(supply_.has_clean_range(Channel::kUrgent));
  sweep_.include_all();
  EXPECT_TRUE(supply_.has_clean_range(Channel::kUrgent));
}

}  // namespace
}  // namespace pageferry::driver
