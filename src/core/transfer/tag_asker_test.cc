#include "core/transfer/tag_asker.h"

#include "core/testing.h"

namespace pageferry {
namespace {

Batch batch_of(uint64_t chunk, BlockMask comparable = 0b0110) {
  Batch batch;
  batch.push_back(
      {.chunk = {chunk}, .blocks = 0b0111, .comparable = comparable, .unchanged = 0b0100});
  return batch;
}

TEST(TagAskerTest, AsksOnlyForBlocksThatTheDestinationHoldsAndThatMayHaveChanged) {
  TagAsker asker;
  EXPECT_EQ(asker.ask(batch_of(5), 1).value().chunks[0], (ChunkBlocks{{5}, 0b0010}));
  EXPECT_FALSE(asker.ask(batch_of(6, 0), 2));
}

TEST(TagAskerTest, ItAllButStopsAskingWhileDataIsNewAndStartsAgainWhenItIsNot) {
  TagAsker asker;
  auto count_asks = [&](int batches, bool patched) {
    int asks = 0;
    for (int i = 0; i < batches; ++i) {
      if (!asker.ask(batch_of(1), 1)) continue;
      ++asks;
      asker.handle_outcome(patched);
    }
    return asks;
  };
  count_asks(10'000, false);
  EXPECT_LT(count_asks(10'000, false), 100);
  EXPECT_GT(count_asks(1000, true), 850);
}

}  // namespace
}  // namespace pageferry
