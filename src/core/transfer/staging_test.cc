#include "core/transfer/staging.h"

#include "core/testing.h"
#include "core/transfer/tag_asker.h"

namespace pageferry {
namespace {

using enum Channel;
using enum Staging::Step;
using testing::ElementsAre;

constexpr Priority kPriority = Priority::kPostcopy;

// A paused VM of which nothing has arrived, though the destination holds an older copy.
class StagingTest : public testing::Test {
 protected:
  StagingTest() {
    for (ChunkIndex chunk; chunk < test_.layout.chunk_limit(); ++chunk)
      test_.ledger.fingerprinted()[chunk] = kAllBlocks;
    sweep_.begin_last_pass();
  }

  Batch take(std::initializer_list<uint64_t> chunks) {
    Batch batch;
    for (uint64_t chunk : chunks) batch.push_back(table_.take({chunk}, kAllBlocks).value());
    return batch;
  }
  void ask(const Batch& batch, uint64_t serial, Instant deadline) {
    staging_.hand(kBulkLane, kPriority, batch);
    staging_.begin_asking(kBulkLane, serial, deadline);
  }
  // Only the first block of each chunk has changed.
  std::optional<Yield> finish(Comparison comparison) {
    for (Piece& piece : comparison.batch) piece.unchanged = ~BlockMask{1};
    return staging_.finish_comparing(comparison);
  }
  Batch send() {
    Batch batch = std::get<Batch>(staging_.in_hand(kBulkLane)->payload);
    staging_.empty_hands(kBulkLane);
    return batch;
  }
  LaneSet take_back_chunk(uint64_t chunk) {
    return staging_.take_back(
        supply_, [](Staging::Place) { return true; },
        [&](const Piece& piece) { return piece.blocks != 0 && piece.chunk.value == chunk; });
  }
  size_t batches(Staging::Step step) const { return staging_.count(kBulk, step).batches; }
  static std::vector<uint64_t> chunks_of(const Batch& batch) {
    std::vector<uint64_t> chunks;
    for (const Piece& piece : batch) chunks.push_back(piece.chunk.value);
    return chunks;
  }

  TestLedger test_{{}, {{kGiB, 2 * kMiB}}};
  BlockTable table_{test_.ledger};
  Sweep sweep_{table_};
  Supply supply_{table_, sweep_};
  Staging staging_;
};

TEST_F(StagingTest, ABatchGoesOnWhenItIsAnsweredOrLateAndIsNotAskedForAgain) {
  ask(take({1}), 1, kStart + 1ms);
  ask(take({2}), 2, kStart + 2ms);
  EXPECT_EQ(staging_.handle_time(kStart), kStart + 1ms);
  EXPECT_EQ(batches(kAsked), 0);

  staging_.handle_reply(2);
  staging_.hand_asked(kBulkLane, kBulk);
  Batch answered = send();
  EXPECT_TRUE(answered[0].chunk.value == 2 && answered[0].answered);

  EXPECT_EQ(staging_.handle_time(kStart + 1ms), kNever);
  staging_.hand_asked(kBulkLane, kBulk);
  Batch late = send();
  EXPECT_FALSE(late[0].answered);
  EXPECT_FALSE(TagAsker().ask(late, 3));
  staging_.handle_reply(1);
  EXPECT_EQ(batches(kAsked), 0);
}

TEST_F(StagingTest, OneCallTakesBackWhatWaitsAtEveryStep) {
  finish(staging_.begin_comparing(kBulk, take({0})));
  Comparison late = staging_.begin_comparing(kUrgent, take({1}));
  ask(take({2}), 1, kNever);
  ask(take({3}), 2, kNever);
  staging_.handle_reply(2);
  staging_.hand(kBulkLane, kPriority, take({4, 5}));
  staging_.withhold(kBulkLane, {4});
  staging_.hand(kUrgentLane, Priority::kUrgent, UnsentState::Part{0});
  for (Staging::Step step : {kCompared, kAsking, kAsked, kInHand, kWithheld})
    EXPECT_EQ(batches(step), 1);

  LaneSet emptied = staging_.take_back(supply_, [](Staging::Place) { return true; });
  EXPECT_EQ(emptied.size(), 2);
  EXPECT_EQ(table_.pieces_taken(), 0);
  EXPECT_TRUE(supply_.state().is_due());
  EXPECT_EQ(staging_.in_hand(kBulkLane), nullptr);
  EXPECT_FALSE(finish(late));
  EXPECT_EQ(staging_.count(kBulk, kCompared).blocks, 0);
}

TEST_F(StagingTest, ThePoolKeepsTheRestOfABatchWhileALaneLosesAllOfIts) {
  Comparison comparison = staging_.begin_comparing(kBulk, take({0, 1, 2}));
  EXPECT_TRUE(take_back_chunk(1).empty());
  Yield yield = finish(comparison).value();
  EXPECT_EQ(std::pair(yield.doubtful, yield.changed), std::pair(128, 2));

  staging_.hand_compared(kBulkLane, kPriority, kChunkBlocks);
  EXPECT_THAT(chunks_of(std::get<Batch>(staging_.in_hand(kBulkLane)->payload)), ElementsAre(0, 2));
  EXPECT_TRUE(take_back_chunk(2).contains(kBulkLane));
  EXPECT_EQ(table_.pieces_taken(), 0);
}

TEST_F(StagingTest, ComparedPiecesLeaveOldestFirstAndAsFarAsThereIsRoom) {
  Comparison first = staging_.begin_comparing(kBulk, take({0, 1}));
  finish(staging_.begin_comparing(kBulk, take({2, 3})));
  finish(first);
  staging_.hand_compared(kBulkLane, kPriority, 3);
  EXPECT_THAT(chunks_of(send()), ElementsAre(0, 1, 2));
  EXPECT_EQ(staging_.count(kBulk, kCompared).pieces, 1);
}

TEST_F(StagingTest, ScatteredBlocksFromThePoolShareOneFrameThatFitsTheRoom) {
  Batch scattered;
  for (ChunkIndex chunk; chunk.value < kUsualBatchChunks; ++chunk)
    scattered.push_back(table_.take(chunk, kAllBlocks).value());
  finish(staging_.begin_comparing(kBulk, scattered));
  staging_.hand_compared(kBulkLane, kPriority, 32);
  Batch batch = send();
  for (Piece& piece : batch) {
    piece.compared = true;
    piece.changes.data = piece.doubtful();
  }
  EXPECT_TRUE(wants_one_frame(batch));
  EXPECT_EQ(batch.size(), 32 * kBlockBytes / wire::kMostPatchBytes);
}

TEST_F(StagingTest, AllOfAVmCanBeWithheldAndComesBack) {
  for (uint64_t chunk = 0; chunk < test_.layout.chunk_limit().value; ++chunk) {
    staging_.hand(kBulkLane, kPriority, take({chunk}));
    staging_.withhold(kBulkLane, {chunk});
    staging_.take_back(supply_, [](Staging::Place at) { return at.step == kInHand; });
  }
  EXPECT_EQ(table_.taken_bytes(), kGiB);
  EXPECT_EQ(batches(kWithheld), kGiB / kChunkBytes / kMaxBatchChunks);
  staging_.take_back(supply_, [](Staging::Place at) { return at.step == kWithheld; });
  EXPECT_EQ(table_.taken_bytes(), 0);
}

}  // namespace
}  // namespace pageferry
