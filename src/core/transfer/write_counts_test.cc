#include "core/transfer/write_counts.h"

#include <gtest/gtest.h>

#include <random>

namespace pageferry {
namespace {

constexpr ChunkIndex kChunks{2 * kWindowChunks};

class WriteCountsTest : public testing::Test {
 protected:
  void round(BlockMask written) {
    counts_.handle_written({3}, written);
    counts_.end_round();
  }
  // Each of the `busy` blocks of each chunk is written in half of the rounds, and others seldom.
  void random_rounds(int rounds, BlockMask busy) {
    for (; rounds > 0; --rounds) {
      for (ChunkIndex chunk; chunk < kChunks; ++chunk) {
        BlockMask seldom = dice_() & dice_() & dice_() & dice_() & dice_() & dice_();
        counts_.handle_written(chunk, (busy & dice_()) | seldom);
      }
      counts_.end_round();
    }
  }
  double hot_share(BlockMask blocks) const {
    double hot = 0;
    for (ChunkIndex chunk; chunk < kChunks; ++chunk)
      hot += std::popcount(counts_.hot(chunk) & blocks);
    return hot / static_cast<double>(kChunks.value * std::popcount(blocks));
  }

  WriteCounts counts_{kChunks};
  std::mt19937_64 dice_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): tests use fixed seeds.
};

TEST_F(WriteCountsTest, ARisingCeilingLetsTheColdestBlocksGoFirst) {
  for (BlockMask written : {0b1111, 0b1110, 0b1100, 0b1000}) round(written);
  for (BlockMask hot : {0b1110, 0b1100, 0b1000, 0}) {
    EXPECT_EQ(counts_.hot({3}), hot);
    counts_.raise_ceiling();
  }
  EXPECT_EQ(counts_.hot({2}), 0);
  EXPECT_EQ(counts_.hot({kWindowChunks}), 0);
}

TEST_F(WriteCountsTest, TellsHowOftenTheBlocksJustOverTheCeilingAreWritten) {
  round(0b1'1111);
  round(0b0'1111);
  EXPECT_EQ(counts_.least_hot_chance(), 1);
  round(0b1'0001);
  EXPECT_EQ(counts_.least_hot_chance(), 0.25);
}

TEST_F(WriteCountsTest, ABlockThatIsAlwaysWrittenStaysHotWhileOneThatHasStoppedCools) {
  for (int rounds = 0; rounds < 40; ++rounds) round(0b11);
  for (int rounds = 0; rounds < 40; ++rounds) {
    counts_.raise_ceiling();
    round(0b01);
    round(0b01);
    EXPECT_EQ(counts_.hot({3}) & 1, 1);
  }
  EXPECT_EQ(counts_.hot({3}), 0b01);
}

TEST_F(WriteCountsTest, CountsAreKeptWhileTheHotSetStandsStill) {
  random_rounds(4, 0xff);
  for (int rounds = 4; rounds < 30; ++rounds) {
    double before = hot_share(0xff);
    random_rounds(1, 0xff);
    EXPECT_GE(hot_share(0xff), before);
  }
  EXPECT_EQ(hot_share(0xff), 1);
}

TEST_F(WriteCountsTest, AHotSetThatHasMovedIsForgottenWithinAFewRounds) {
  random_rounds(12, 0xff);
  EXPECT_GT(hot_share(0xff), 0.99);
  random_rounds(8, 0xff00);
  EXPECT_LT(hot_share(0xff), 0.25);
  EXPECT_GT(hot_share(0xff00), 0.75);
}

}  // namespace
}  // namespace pageferry
