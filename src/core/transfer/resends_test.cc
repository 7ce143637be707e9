#include "core/transfer/resends.h"

#include "core/testing.h"
#include "core/transfer/sender.h"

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

// A storm in which the hosts have been 10 ms late, and two urgent lanes have just sent a page each.
class LateHosts : public testing::Test {
 protected:
  static constexpr LaneId kOtherLane = LaneId::of(Channel::kUrgent, 1);

  LateHosts() {
    sender_.flow().handle_greeting(400us);
    sender_.freeze();
    for (ChunkIndex chunk; chunk < test_.layout.chunk_limit(); ++chunk)
      test_.ledger.settled().add(chunk, ~BlockMask{1});
    for (LaneId lane : {kUrgentLane, kOtherLane, kBulkLane}) sender_.handle_lane_up(lane);
    for (uint64_t page = 10; page < 20; ++page) {
      ask_for(page);
      Sequence sent = send(kUrgentLane).sequence;
      now_ += 10ms;
      EXPECT_TRUE(sender_.handle_ack(kUrgentLane, {sent, 9600us}, now_));
    }
    ask_for(1);
    first_ = send(kUrgentLane);
    ask_for(2);
    second_ = send(kOtherLane);
  }

  void ask_for(uint64_t page) { sender_.handle_requests(std::array{wire::Request{{page}}}, now_); }

  wire::Patches send(LaneId lane) {
    Batch batch = std::get<Batch>(sender_.poll(lane, now_));
    for (Piece& piece : batch) piece.changes.data = piece.doubtful();
    sender_.handle_diffed(lane, batch, 300 * batch.size());
    return std::get<wire::Patches>(std::get<wire::Frame>(sender_.poll(lane, now_)));
  }

  // A frame crosses the bulk lane, and then another. Returns whether that has the first page.
  bool is_first_page_sent_again() {
    ask_for(3);
    Sequence sent = send(kBulkLane).sequence;
    now_ += 500us;
    EXPECT_TRUE(sender_.handle_ack(kBulkLane, {sent}, now_));
    auto is_first = [&](const wire::Update& some) { return some.chunk == first_.updates[0].chunk; };
    return std::ranges::any_of(send(kBulkLane).updates, is_first);
  }

  Instant now_ = kStart;
  TestLedger test_{{}, {{kGiB, 2 * kMiB}}};
  BlockTable table_{test_.ledger};
  Sweep sweep_{table_};
  LinkScheduler link_{Rate::gbit(25), 2 * kChunkBytes};
  Wakeups wakeups_;
  Sender sender_{{1}, table_, sweep_, link_, wakeups_};
  wire::Patches first_;
  wire::Patches second_;
};

TEST_F(LateHosts, ASilentUrgentChannelIsNotWaitedForOnceBulkHasOvertakenIt) {
  now_ += 2500us;
  EXPECT_TRUE(is_first_page_sent_again());
}

TEST_F(LateHosts, ALaneThatIsLateWhileAnotherAnswersGetsItsTime) {
  now_ += 2500us;
  EXPECT_TRUE(sender_.handle_ack(kOtherLane, {second_.sequence, 2100us}, now_));
  sender_.handle_lane_down(kOtherLane);
  EXPECT_FALSE(is_first_page_sent_again());
}

}  // namespace
}  // namespace pageferry
