#pragma once

#include <array>
#include <optional>
#include <vector>

#include "core/block_ledger.h"
#include "core/driving.h"
#include "wire/frames.h"

namespace pageferry {

// Adds pages to runs that all lie in their region.
void append(std::vector<PageRange>& runs, PageRange pages);

// For each update of a frame, the blocks that its lane may write.
using Writable = FixedVector<BlockMask, kMaxBatchChunks>;

// Decides which lane may write which blocks of the destination's memory, and when a page is whole.
//
// A block has one writer at a time, and none once it is settled. Of two frames for a block the
// later wins, so a lane that is stuck halfway through a frame loses it at once. A lane holds its
// right to write only while it is copying bytes that have arrived, never while it waits for more.
class Receiver {
 public:
  explicit Receiver(BlockLedger& ledger);

  // Carries on from a ledger that an earlier agent has filled, and seals the pages that it had
  // settled without sealing them. This walks all of the ledger, and is the first call if any.
  void recover();

  // The source has paused. Frames of precopy that are still under way write nothing more.
  void freeze();
  bool frozen() const { return frozen_; }

  Result<> begin_frame(LaneId lane, Sequence sequence, bool final,
                       std::span<const wire::Update> updates);
  // What the lane may write until end_write(), or nothing while a lane that has lost some of it is
  // still copying. That does not last.
  std::optional<Writable> begin_write(LaneId lane);
  void end_write(LaneId lane);
  // Patching has not made these blocks of the frame's `update` right, so they are not settled.
  void handle_mismatch(LaneId lane, size_t update, BlockMask blocks) {
    claims_[lane.value][update].lose(blocks);
  }
  bool is_writing() const;
  // The lane will not finish its frame.
  void revoke(LaneId lane);

  // These two add the pages that they have sealed to `sealed`. Each page is sealed once.
  void finish_update(LaneId lane, size_t update, std::vector<PageRange>& sealed);
  Result<> handle_clean_range(const MostOf& clean, std::vector<PageRange>& sealed);

  uint64_t missing_bytes() const;
  // All chunks but those of which this agent knows that no data has arrived.
  const Bitmap<ChunkIndex>& may_hold_data() const { return may_hold_data_; }

 private:
  struct Claim {
    Sequence sequence;
    ChunkIndex chunk;
    BlockMask settles = 0;  // When the frame is complete.
    BlockMask writes = 0;
    BlockMask writing = 0;  // Right now. It may have lost these since it began.

    void lose(BlockMask blocks) {
      settles &= ~blocks;
      writes &= ~blocks;
    }
  };

  void drop_claims(LaneId lane);
  void for_each_claim(ChunkIndex chunk, auto use);
  void settle(ChunkIndex chunk, BlockMask blocks);
  bool is_any_being_written(const MostOf& blocks) const;
  BlockMask being_written(ChunkIndex chunk);
  void seal(ChunkRange chunks, std::vector<PageRange>& sealed);
  void seal_small(ChunkRange chunks, std::vector<PageRange>& sealed);

  BlockLedger& ledger_;
  const Layout& layout_;
  std::array<FixedVector<Claim, kMaxBatchChunks>, LaneId::kCount> claims_;  // Of the latest frames.
  std::vector<uint16_t> claim_counts_;  // By chunk. They spare nearly every search of the claims.
  Owned<Bitmap<ChunkIndex>> may_hold_data_;
  uint64_t settled_bytes_ = 0;
  bool frozen_ = false;
};

}  // namespace pageferry
