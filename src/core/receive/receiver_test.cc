#include "core/receive/receiver.h"

#include "core/testing.h"

namespace pageferry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Chunks 0 to 7 are page 0. Chunk 8 holds the three small pages 64 to 66.
class ReceiverTest : public testing::Test {
 protected:
  void begin(LaneId lane, uint64_t sequence, uint64_t chunk, BlockMask data, bool final = true) {
    ASSERT_TRUE(receiver_.begin_frame(lane, {sequence}, final, {{{{chunk}, data, data}}}));
  }
  std::optional<BlockMask> begin_write(LaneId lane) {
    std::optional<Writable> writable = receiver_.begin_write(lane);
    return writable ? std::optional((*writable)[0]) : std::nullopt;
  }
  std::optional<BlockMask> write(LaneId lane) {
    std::optional<BlockMask> blocks = begin_write(lane);
    receiver_.end_write(lane);
    return blocks;
  }
  std::vector<PageRange> finish(LaneId lane) {
    std::vector<PageRange> sealed;
    receiver_.finish_update(lane, 0, sealed);
    return sealed;
  }
  Result<std::vector<PageRange>> keep(uint64_t first, const std::vector<BlockMask>& masks) {
    std::vector<PageRange> sealed;
    std::vector<ChunkBlocks> exceptions;
    for (size_t i = 0; i < masks.size(); ++i) {
      if (masks[i] != kAllBlocks) exceptions.push_back({{first + i}, masks[i]});
    }
    PF_TRY(receiver_.handle_clean_range({{{first}, {first + masks.size()}}, exceptions}, sealed));
    return sealed;
  }

  TestLedger test_{{.role = Role::kDestination, .stage = Stage::kCopying},
                   {{2 * kMiB, 2 * kMiB}, {3 * kBlockBytes, kBlockBytes}}};
  Receiver receiver_{test_.ledger};
};

TEST_F(ReceiverTest, APageIsSealedOnceByItsLastBlock) {
  EXPECT_THAT(keep(0, std::vector(7, kAllBlocks)).value(), IsEmpty());
  begin(kBulkLane, 1, 7, kAllBlocks);
  EXPECT_THAT(finish(kBulkLane), ElementsAre(PageRange{{0}, {1}}));
  EXPECT_THAT(keep(0, std::vector(8, kAllBlocks)).value(), IsEmpty());
  EXPECT_EQ(receiver_.missing_bytes(), 3 * kBlockBytes);
}

TEST_F(ReceiverTest, PrecopySettlesNothingAndStopsAtThePause) {
  begin(kBulkLane, 1, 8, 0b111, false);
  EXPECT_THAT(finish(kBulkLane), IsEmpty());
  begin(kBulkLane, 2, 8, 0b111, false);
  EXPECT_EQ(write(kBulkLane), 0b111);
  receiver_.freeze();
  EXPECT_EQ(write(kBulkLane), 0);
  begin(kUrgentLane, 3, 8, 0b111, false);
  EXPECT_EQ(write(kUrgentLane), 0);
}

TEST_F(ReceiverTest, TheLaterFrameWinsWhicheverBeginsFirst) {
  begin(kUrgentLane, 2, 8, 0b001);
  begin(kBulkLane, 1, 8, 0b111);
  EXPECT_EQ(write(kBulkLane), 0b110);
  EXPECT_THAT(finish(kBulkLane), ElementsAre(PageRange{{65}, {67}}));
  EXPECT_EQ(write(kUrgentLane), 0b001);
}

TEST_F(ReceiverTest, TheWinnerWaitsOnlyWhileTheLoserIsCopying) {
  begin(kBulkLane, 1, 8, 0b111);
  EXPECT_EQ(begin_write(kBulkLane), 0b111);
  begin(kUrgentLane, 2, 8, 0b001);
  EXPECT_EQ(write(kUrgentLane), std::nullopt);
  receiver_.end_write(kBulkLane);
  EXPECT_EQ(write(kUrgentLane), 0b001);
  EXPECT_EQ(write(kBulkLane), 0b110);
}

TEST_F(ReceiverTest, ABlockIsNotKeptWhileALaneMayWriteIt) {
  begin(kBulkLane, 1, 8, 0b010);
  EXPECT_THAT(keep(8, {0b111}).value(), ElementsAre(PageRange{{64}, {65}}, PageRange{{66}, {67}}));
}

TEST_F(ReceiverTest, NorWhileALaneThatHasLostItIsStillCopying) {
  begin(kBulkLane, 1, 8, 0b010, false);
  EXPECT_EQ(begin_write(kBulkLane), 0b010);
  EXPECT_THAT(keep(8, {0b010}).value(), IsEmpty());
}

TEST_F(ReceiverTest, RefusesWhatIsOutOfRange) {
  EXPECT_FALSE(receiver_.begin_frame(kBulkLane, {}, false, {{{.chunk = {9}, .blocks = 1}}}));
  EXPECT_FALSE(receiver_.begin_frame(kBulkLane, {}, false, {{{.chunk = {8}, .blocks = 0b1000}}}));
  EXPECT_FALSE(keep(8, {0b1000}));
  EXPECT_FALSE(keep(8, {kAllBlocks}));
  EXPECT_FALSE(keep(7, {1, 1}));
  EXPECT_FALSE(keep(UINT64_MAX, {1, 1}));
}

TEST_F(ReceiverTest, SealsWhatADeadAgentHadOnlySettled) {
  test_.ledger.settled().add({8}, 0b010);
  receiver_.recover();
  EXPECT_TRUE(receiver_.frozen());
  EXPECT_FALSE(test_.ledger.is_sealed({64}));
  EXPECT_TRUE(test_.ledger.is_sealed({65}));
}

TEST(Receiver, ARangeSealsThePagesThatItCompletesAndNoOthers) {
  TestLedger test{{.role = Role::kDestination}, {{200 * kMiB, 2 * kMiB}}};
  Receiver receiver(test.ledger);
  auto keep = [&](ChunkRange chunks, const std::vector<ChunkBlocks>& exceptions) {
    std::vector<PageRange> sealed;
    EXPECT_TRUE(receiver.handle_clean_range({chunks, exceptions}, sealed));
    return sealed;
  };
  EXPECT_THAT(keep({{3}, {797}}, {{{87}, ~BlockMask{1}}, {{560}, 0}}),
              ElementsAre(PageRange{{1}, {10}}, PageRange{{11}, {70}}, PageRange{{71}, {99}}));
  EXPECT_EQ(receiver.missing_bytes(), 7 * kChunkBytes + kBlockBytes);
  EXPECT_THAT(keep({{0}, {100}}, {{{87}, 1}}),
              ElementsAre(PageRange{{0}, {1}}, PageRange{{10}, {11}}));
  EXPECT_EQ(receiver.missing_bytes(), 4 * kChunkBytes);
}

}  // namespace
}  // namespace pageferry
