#include "core/testing.h"
#include "core/transfer/sender.h"

namespace pageferry {
namespace {

// A postcopy whose bulk lanes stay up and deliver nothing. No acknowledgement is prompt.
// All pages but the first are zeros, so their frames are small and pay for no copy.
class StuckBulk : public testing::Test {
 protected:
  static constexpr uint64_t kPages = 16;

  StuckBulk() {
    sender_.flow().handle_greeting(100ms);
    sender_.freeze();
  }

  std::vector<wire::Chunk> connect(LaneId lane) {
    sender_.handle_lane_up(lane);
    return send(lane);
  }

  void ask_for(PageIndex page) { sender_.handle_requests(std::array{wire::Request{page}}, now_); }

  // Returns the frames that the lane sends in 5 ms.
  std::vector<wire::Chunk> send(LaneId lane) {
    std::vector<wire::Chunk> sent;
    for (Instant end = now_ + 5ms; now_ < end; now_ += 10us) {
      SourceStep step = sender_.poll(lane, now_);
      if (auto* batch = std::get_if<Batch>(&step)) {
        for (Piece& piece : *batch) {
          bool has_data = piece.chunk.value < 2 * kMiB / kChunkBytes;
          (has_data ? piece.changes.data : piece.changes.zeros) = piece.doubtful();
        }
        sender_.handle_diffed(lane, *batch);
      } else if (const auto* chunks = std::get_if<ChunkFrames>(&step)) {
        sent.insert(sent.end(), chunks->begin(), chunks->end());
      }
    }
    return sent;
  }

  // The destination also takes a frame that the source has taken back.
  void deliver(LaneId lane, const std::vector<wire::Chunk>& frames) {
    now_ += 1s;
    for (const wire::Chunk& frame : frames) {
      arrived_[frame.chunk.value] |= frame.data | frame.zeros;
      EXPECT_TRUE(sender_.handle_ack(lane, {frame.sequence}, now_));
    }
  }

  bool is_served(PageIndex page) {
    ask_for(page);
    for (int round = 0; round < 20; ++round) deliver(kUrgentLane, send(kUrgentLane));
    ChunkRange chunks = test_.layout.footprint(page).chunks;
    return std::ranges::all_of(std::span(arrived_).subspan(chunks.first.value, chunks.size()),
                               [](BlockMask blocks) { return blocks == kAllBlocks; });
  }

  Instant now_ = kStart;
  TestLedger test_{{}, {{kPages * 2 * kMiB, 2 * kMiB}}};
  std::vector<BlockMask> arrived_ = std::vector<BlockMask>(test_.layout.chunk_limit().value);
  BlockTable table_{test_.ledger};
  Sweep sweep_{table_};
  LinkScheduler link_{Rate::gbit(25), 2 * kChunkBytes};
  Wakeups wakeups_;
  Sender sender_{{1}, table_, sweep_, link_, wakeups_};
};

TEST_F(StuckBulk, HoldsUpNoFaultThoughItsOwnCopiesHaveSpentTheBudget) {
  constexpr LaneId kOtherUrgentLane = LaneId::of(Channel::kUrgent, 1);
  ask_for({0});
  std::vector<wire::Chunk> first = connect(kUrgentLane);
  now_ += 1s;
  std::vector<wire::Chunk> copies = connect(kOtherUrgentLane);
  // The first lane takes part of the next page as bulk. The others find the first page overdue.
  for (LaneId lane : LaneSet::of(Channel::kBulk)) {
    connect(lane);
    now_ += 1s;
  }
  deliver(kUrgentLane, first);
  deliver(kOtherUrgentLane, copies);
  for (PageIndex page{1}; page.value < kPages; ++page) ASSERT_TRUE(is_served(page)) << page.value;
}

}  // namespace
}  // namespace pageferry
