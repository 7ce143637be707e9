#include "base/block_set.h"

#include <gtest/gtest.h>

#include <random>

namespace pageferry {
namespace {

// Ranges begin and end anywhere in a word, and span several.
constexpr ChunkIndex kLimit{300};

class Model : public testing::Test {
 protected:
  ChunkRange any_range() {
    auto [first, limit] = std::minmax({random_() % kLimit.value, random_() % (kLimit.value + 1)});
    return {{first}, {limit}};
  }
  BlockMask any_mask() { return std::array{0UL, kAllBlocks, random_()}[random_() % 3]; }

  std::mt19937_64 random_{1};
};
using BitmapTest = Model;
using BlockSetTest = Model;

TEST_F(BitmapTest, AgreesWithAListOfFlags) {
  Owned<Bitmap<ChunkIndex>> bitmap(kLimit);
  std::vector<bool> flags(kLimit.value);
  for (int round = 0; round < 3000; ++round) {
    ChunkRange changed = any_range();
    changed.limit = std::min(changed.limit, changed.first + (1 << round % 9));
    bool value = random_() % 2 == 0;
    bitmap.set(changed, value);
    std::fill_n(flags.begin() + changed.first.value, changed.size(), value);

    ChunkRange asked = any_range();
    std::vector<ChunkRange> runs, expected;
    bitmap.for_each_run(value, asked, [&](ChunkRange run) { runs.push_back(run); });
    uint64_t count = 0;
    for (ChunkIndex at = asked.first; at < asked.limit; ++at) {
      ASSERT_EQ(bitmap[at], flags[at.value]);
      count += flags[at.value] ? 1 : 0;
      if (flags[at.value] != value) continue;
      if (expected.empty() || expected.back().limit != at) expected.push_back({at, at});
      ++expected.back().limit;
    }
    ASSERT_EQ(runs, expected);
    ASSERT_EQ(bitmap.count(asked), count);
  }
}

TEST_F(BlockSetTest, AgreesWithAListOfMasks) {
  Owned<BlockSet> set(kLimit);
  std::vector<BlockMask> masks(kLimit.value);
  auto total = [&] { return BlockMap(masks).bytes(); };
  for (int round = 0; round < 3000; ++round) {
    ChunkRange range = any_range();
    uint64_t before = total();
    if (BlockMask blocks = any_mask(); round % 4 == 0) {
      masks[range.first.value] |= blocks;
      ASSERT_EQ(set.add(range.first, blocks), total() - before);
    } else if (round % 4 == 1) {
      masks[range.first.value] &= ~blocks;
      set.remove(range.first, blocks);
    } else if (round % 4 == 2) {
      std::fill_n(masks.begin() + range.first.value, range.size(), 0);
      set.remove(range);
    } else {
      std::vector<ChunkBlocks> exceptions;
      for (ChunkIndex chunk = range.first; chunk < range.limit; ++chunk) {
        bool is_exception = random_() % (1 + round % 100) == 0;
        if (is_exception) exceptions.push_back({chunk, any_mask()});
        masks[chunk.value] |= is_exception ? exceptions.back().blocks : kAllBlocks;
      }
      ASSERT_EQ(set.add({range, exceptions}), total() - before);
    }
    for (ChunkIndex chunk; chunk < kLimit; ++chunk) ASSERT_EQ(set[chunk], masks[chunk.value]);
    ASSERT_EQ(set.bytes(), total());
  }
}

}  // namespace
}  // namespace pageferry
