#include "guest/dirty_log.h"

#include <gtest/gtest.h>

#include "guest/testing.h"

namespace pageferry::guest {
namespace {

constexpr uint64_t kBlock = DirtyLog::kBlockBytes;
constexpr Duration kTrap = 20us;
using Blocks = std::vector<uint64_t>;

class DirtyLogTest : public testing::Test {
 protected:
  // The first region ends in the middle of a word of the bitmap.
  static constexpr std::array<RegionShape, 2> kShapes = {{{70 * kBlock, kBlock}, {kMiB, kBlock}}};

  Result<Blocks> collect(size_t region, uint64_t offset = 0) {
    std::array<uint64_t, 4> bitmap{};
    PF_TRY(log_.collect(region, offset, kShapes[region].bytes - offset, bitmap.data()));
    Blocks blocks;
    for (uint64_t i = 0; i < 64 * bitmap.size(); ++i) {
      if (bitmap[i / 64] >> i % 64 & 1) blocks.push_back(i);
    }
    return blocks;
  }

  Memory memory_ = Memory::create(kShapes, {}).value();
  DirtyLog log_{memory_, true, kTrap};
};

TEST_F(DirtyLogTest, ReportsEverythingAtFirstAndThenEachWrittenBlockOnce) {
  log_.start();
  EXPECT_GE(collect(0)->size(), 70);
  EXPECT_EQ(collect(1)->size(), 256);
  uint64_t at_first = log_.blocks_collected();
  log_.note_write(3 * kBlock + 64, 64);
  log_.note_write(69 * kBlock, 2 * kBlock);
  log_.note_write(135 * kBlock, kBlock);
  EXPECT_EQ(collect(0), Blocks({3, 69}));
  EXPECT_EQ(collect(1, 64 * kBlock), Blocks({1}));
  EXPECT_EQ(collect(1), Blocks({0}));
  EXPECT_EQ(collect(0), Blocks());
  log_.note_write(3 * kBlock, kBlock);
  EXPECT_EQ(collect(0), Blocks({3}));
  EXPECT_EQ(log_.blocks_collected() - at_first, 5);
  log_.stop();
  log_.start();
  EXPECT_EQ(collect(1)->size(), 256);
}

TEST_F(DirtyLogTest, OneThatStartsEmptyReportsNothingFromBeforeTheStart) {
  DirtyLog log(memory_, true, kTrap, /*starts_empty=*/true);
  for (int round = 0; round < 2; ++round) {
    log.note_write(0, kBlock);
    log.start();
    log.note_write(3 * kBlock, kBlock);
    uint64_t word = 0;
    ASSERT_TRUE(log.collect(0, 0, 64 * kBlock, &word));
    EXPECT_EQ(word, 1U << 3);
    log.stop();
  }
}

TEST_F(DirtyLogTest, AFirstWriteToABlockSpins) {
  log_.start();
  ASSERT_TRUE(collect(0) && collect(1));
  Instant start = now();
  log_.note_write(0, 300 * kBlock);
  EXPECT_GE(now() - start, 300 * kTrap);
}

TEST_F(DirtyLogTest, AMissIsAdmittedWhenToldAndUntilTheNextStart) {
  for (Admission admission : {Admission::kAtOnce, Admission::kAfterPause, Admission::kNever}) {
    log_.start();
    log_.note_miss(admission);
    EXPECT_EQ(collect(0).has_value(), admission != Admission::kAtOnce);
    log_.note_pause();
    EXPECT_EQ(collect(0).has_value(), admission == Admission::kNever);
    log_.stop();
  }
}

// In each round a write to a block that is already dirty races with a collect. Either the mover's
// copy has the write, or the log must report the block again.
TEST_F(DirtyLogTest, AWriteThatRacesWithACollectIsNeverLost) {
  // The last of many stores to lines that another core holds is the slowest to be seen.
  std::vector<std::atomic<uint64_t>> data(kBlock / 8);
  alignas(64) std::atomic<uint64_t> begun = 0, written = 0;
  auto await = [](std::atomic<uint64_t>& counter, uint64_t round) {
    for (int spins = 0; counter < round; ++spins) {
      if (spins > 10'000) std::this_thread::yield();
    }
  };
  constexpr uint64_t kLast = ~uint64_t{0};
  log_.start();
  std::jthread vcpu([&] {
    for (uint64_t round = 1; await(begun, round), begun != kLast; ++round) {
      for (size_t i = 7; i < data.size(); i += 8) data[i].store(round, std::memory_order_relaxed);
      log_.note_write(0, 8);
      written = round;
    }
  });
  auto is_dirty = [&] {
    uint64_t word = 0;
    return log_.collect(0, 0, 64 * kBlock, &word) && word != 0;
  };
  uint64_t lost = 0;
  Instant end = now() + 300ms;
  for (uint64_t round = 1; now() < end; ++round) {
    log_.note_write(0, 8);
    begun = round;
    for (uint64_t delay = round % 1024; delay > 0; --delay) (void)data[delay / 2].load();
    EXPECT_TRUE(is_dirty());
    uint64_t copy = data.back();
    await(written, round);
    if (!is_dirty() && copy != round) ++lost;
  }
  begun = kLast;
  EXPECT_EQ(lost, 0);
}

}  // namespace
}  // namespace pageferry::guest
