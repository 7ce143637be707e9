#include "core/transfer/tag_queue.h"

#include "core/testing.h"

namespace pageferry {
namespace {

Batch batch_of(uint64_t chunk, BlockMask comparable = 0b0110) {
  Batch batch;
  batch.push_back(
      {.chunk = {chunk}, .blocks = 0b0111, .comparable = comparable, .unchanged = 0b0100});
  return batch;
}

TEST(TagQueueTest, AsksOnlyForBlocksThatTheDestinationHoldsAndThatMayHaveChanged) {
  TagQueue queue;
  EXPECT_EQ(queue.ask(batch_of(5), 1, kStart).value().chunks[0], (ChunkBlocks{{5}, 0b0010}));
  EXPECT_FALSE(queue.ask(batch_of(6, 0), 2, kStart));
}

TEST(TagQueueTest, ABatchGoesOnWhenItIsAnsweredOrLateAndIsNotAskedForAgain) {
  TagQueue queue;
  queue.ask(batch_of(1), 1, kStart + 1ms);
  queue.ask(batch_of(2), 2, kStart + 2ms);
  EXPECT_EQ(queue.handle_time(kStart), kStart + 1ms);
  EXPECT_FALSE(queue.has_ready());

  queue.handle_reply(2);
  Batch answered = queue.take();
  EXPECT_TRUE(answered[0].chunk.value == 2 && answered[0].answered);

  EXPECT_EQ(queue.handle_time(kStart + 1ms), kNever);
  Batch late = queue.take();
  EXPECT_FALSE(late[0].answered);
  EXPECT_FALSE(queue.ask(late, 3, kStart + 3ms));
  queue.handle_reply(1);
  EXPECT_FALSE(queue.has_ready());
}

TEST(TagQueueTest, ItAllButStopsAskingWhileDataIsNewAndStartsAgainWhenItIsNot) {
  TagQueue queue;
  auto count_asks = [&](int batches, bool patched) {
    int asks = 0;
    for (int i = 0; i < batches; ++i) {
      if (!queue.ask(batch_of(1), 1, kStart)) continue;
      ++asks;
      queue.handle_reply(1);
      queue.take();
      queue.handle_outcome(patched);
    }
    return asks;
  };
  count_asks(10'000, false);
  EXPECT_LT(count_asks(10'000, false), 100);
  EXPECT_GT(count_asks(1000, true), 850);
}

}  // namespace
}  // namespace pageferry
