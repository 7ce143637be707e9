#include "core/transfer/piece.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

// A batch of bulk as a lane leaves it, if every block of the pieces that it takes has changed.
Batch examine(uint64_t blocks_per_piece, uint64_t most_bytes) {
  Batch batch;
  batch.most_bytes = most_bytes;
  BlockMask blocks = first_blocks(blocks_per_piece);
  for (uint64_t i = 0; i < most_bytes / bytes_of(blocks); ++i)
    batch.push_back({.chunk = {i}, .blocks = blocks, .changes = {.data = blocks}});
  size_t read = 0;
  for (uint64_t data = 0; read < batch.size(); ++read, data += blocks_per_piece) {
    if (!batch.has_room_for(read, data, data * wire::patch_bytes({}))) break;
  }
  batch.truncate(read);
  return batch;
}

TEST(BatchTest, SmallPiecesOfBulkShareOneFrameThatFitsTheBatch) {
  for (uint64_t most_bytes : {kChunkBytes, kMaxBatchBytes}) {
    for (uint64_t blocks : {1, 2, 8}) {
      Batch batch = examine(blocks, most_bytes);
      EXPECT_TRUE(wants_one_frame(batch));
      uint64_t payload = batch.size() * blocks * wire::patch_bytes({});
      EXPECT_LE(payload, most_bytes);
      EXPECT_GT(payload, most_bytes * 7 / 8);
    }
  }
}

TEST(BatchTest, WholeChunksFillTheBatchAndTravelAsTheyAre) {
  Batch batch = examine(kChunkBlocks, kMaxBatchBytes);
  EXPECT_EQ(batch.size(), kMaxBatchBytes / kChunkBytes);
  EXPECT_FALSE(wants_one_frame(batch));
}

}  // namespace
}  // namespace pageferry
