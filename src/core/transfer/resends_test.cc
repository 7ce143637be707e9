#include "core/transfer/resends.h"

#include "core/testing.h"

namespace pageferry {
namespace {

class ResendsTest : public testing::Test {
 protected:
  // The next frame to be sent.
  InFlight send(uint64_t chunk, uint64_t bytes = kChunkBytes) {
    Batch batch;
    batch.push_back({{chunk}, kAllBlocks});
    return {.payload = batch, .payload_bytes = bytes, .sequence = {++sequence_}};
  }
  bool allows(InFlight flight) { return resends_.allow(flight); }
  // Returns how many chunks could be sent again.
  int use_up_budget() {
    int count = 0;
    while (count < 1000 && allows(send(++fresh_chunk_))) ++count;
    return count;
  }

  TestLedger test_{{}, {{kGiB, 2 * kMiB}}};
  Resends resends_{test_.layout};
  uint64_t sequence_ = 0;
  uint64_t fresh_chunk_ = 0;
};

TEST_F(ResendsTest, OnASlowPathCopiesAreAnEighthOfWhatArrives) {
  EXPECT_EQ(use_up_budget(), 32);
  for (int i = 0; i < 80; ++i) resends_.handle_ack(send(0), false);
  EXPECT_EQ(use_up_budget(), 10);
}

TEST_F(ResendsTest, WhatAPromptFrameHasOvertakenIsStuckAndIsRescuedWhateverTheBudget) {
  InFlight stuck = send(0);
  resends_.handle_ack(send(1), true);
  use_up_budget();
  EXPECT_TRUE(allows(stuck));
}

TEST_F(ResendsTest, WhatEvenASlowFrameHasOvertakenIsRescuedOnceNothingElseIsUnderWay) {
  InFlight stuck = send(0), overtaking = send(1), later = send(2);
  resends_.handle_ack(overtaking, false);
  use_up_budget();
  resends_.pardon(later);
  EXPECT_FALSE(allows(later));
  resends_.pardon(stuck);
  EXPECT_TRUE(allows(stuck));
  EXPECT_EQ(use_up_budget(), 0);
}

TEST_F(ResendsTest, ASmallFrameDoesNotShowThatALargeOneIsStuck) {
  use_up_budget();
  InFlight large = send(0), small = send(0, kBlockBytes);
  resends_.handle_ack(send(1, 0), true);
  EXPECT_FALSE(allows(large));
  EXPECT_TRUE(allows(small));
}

TEST_F(ResendsTest, TheCopyOfAFrameThatWasLostCostsNothing) {
  InFlight lost = send(0);
  ASSERT_TRUE(resends_.allow(lost));
  use_up_budget();
  resends_.handle_lost(lost);
  EXPECT_EQ(use_up_budget(), 1);
}

TEST_F(ResendsTest, InTheEndACopyIsLeftToArriveHoweverQuickOthersAre) {
  int copies = 0;
  for (; copies < 100 && allows(send(0)); ++copies) resends_.handle_ack(send(1), true);
  EXPECT_GT(copies, kMaxLanesPerChannel);
  EXPECT_LT(copies, 2 * kMaxLanesPerChannel);
}

}  // namespace
}  // namespace pageferry
