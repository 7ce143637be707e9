#include "core/transfer/receiver.h"

#include <algorithm>

namespace pageferry {

void append(std::vector<PageRange>& runs, PageRange pages) {
  if (runs.empty() || runs.back().limit != pages.first) runs.push_back(pages);
  runs.back().limit = pages.limit;
}

Receiver::Receiver(BlockLedger& ledger)
    : ledger_(ledger), layout_(ledger.layout()), may_hold_data_(layout_.chunk_limit().value) {}

void Receiver::recover() {
  may_hold_data_.assign(may_hold_data_.size(), true);
  settled_bytes_ = ledger_.settled().bytes();
  frozen_ = settled_bytes_ > 0;

  std::vector<PageRange> sealed;
  for (ChunkIndex chunk; frozen_ && chunk < layout_.chunk_limit(); sealed.clear()) {
    ChunkRange window = layout_.window(chunk);
    seal(window, sealed);
    chunk = window.limit;
  }
}

void Receiver::freeze() {
  if (std::exchange(frozen_, true)) return;
  for (LaneId lane : claiming_) revoke(lane);
}

Result<> Receiver::begin_chunk(LaneId lane, const wire::Chunk& frame) {
  PF_CHECK(claims_[lane.value].writing == 0);
  if (!layout_.contains(frame.chunk, frame.blocks)) return fail("a chunk is out of range");
  if (frame.final) freeze();
  if (frame.data != 0) may_hold_data_[frame.chunk.value] = true;

  Claim claim{frame.sequence, frame.chunk, frame.final ? frame.blocks : 0,
              frame.data | frame.zeros};
  claim.lose(frame.final == frozen_ ? ledger_.settled()[frame.chunk] : kAllBlocks);
  for (LaneId rival_lane : claiming_) {
    Claim& rival = claims_[rival_lane.value];
    if (rival.chunk != claim.chunk) continue;
    (rival.sequence < claim.sequence ? rival : claim).lose(rival.writes & claim.writes);
  }
  claims_[lane.value] = claim;
  claiming_.add(lane);
  return {};
}

std::optional<BlockMask> Receiver::begin_write(LaneId lane) {
  Claim& claim = claims_[lane.value];
  for (const Claim& other : claims_) {
    if (other.chunk == claim.chunk && (other.writing & claim.writes) != 0) return {};
  }
  return claim.writing = claim.writes;
}

bool Receiver::is_writing() const { return std::ranges::any_of(claims_, &Claim::writing); }

void Receiver::revoke(LaneId lane) {
  claims_[lane.value].lose(kAllBlocks);
  claiming_.remove(lane);
}

void Receiver::finish_chunk(LaneId lane, std::vector<PageRange>& sealed) {
  PF_CHECK(claims_[lane.value].writing == 0);
  Claim claim = claims_[lane.value];
  revoke(lane);
  if (claim.settles == 0) return;
  settle(claim.chunk, {&claim.settles, 1});
  seal({claim.chunk, claim.chunk + 1}, sealed);
}

Result<> Receiver::handle_clean_bitmap(const wire::CleanBitmap& bitmap,
                                       std::vector<PageRange>& sealed) {
  ChunkRange chunks{bitmap.first, bitmap.first + bitmap.masks.size()};
  if (!layout_.contains(chunks) ||
      !layout_.contains(bitmap.first + (chunks.size() - 1), bitmap.masks.back())) {
    return fail("a list of kept blocks is out of range");
  }
  freeze();
  settle(bitmap.first, bitmap.masks);
  seal(chunks, sealed);
  return {};
}

uint64_t Receiver::missing_bytes() const {
  return layout_.bytes() - std::min(settled_bytes_, layout_.bytes());
}

// A sound source never calls a block unchanged while it is also sending it.
void Receiver::settle(ChunkIndex first, std::span<const BlockMask> masks) {
  // No frame of precopy can write any more.
  PF_CHECK(frozen_);
  ChunkRange chunks{first, first + masks.size()};
  bool contested = std::ranges::any_of(claims_, [&](const Claim& claim) {
    return chunks.contains(claim.chunk) && (claim.writes | claim.writing) != 0;
  });
  BlockMap settled = ledger_.settled();
  uint64_t bytes = 0;
  for (ChunkIndex chunk = first; chunk < chunks.limit; ++chunk) {
    BlockMask blocks = masks[chunk - first] & ~settled[chunk];
    if (contested) blocks &= ~being_written(chunk);
    bytes += bytes_of(blocks);
    settled[chunk] |= blocks;
  }
  settled_bytes_ += bytes;
}

BlockMask Receiver::being_written(ChunkIndex chunk) const {
  BlockMask blocks = 0;
  for (const Claim& claim : claims_) {
    if (claim.chunk == chunk) blocks |= claim.writes | claim.writing;
  }
  return blocks;
}

void Receiver::seal(ChunkRange chunks, std::vector<PageRange>& sealed) {
  if (layout_.page_bytes(chunks.first) == kBlockBytes) return seal_small(chunks, sealed);
  PageRange pages = layout_.pages(chunks);
  for (PageIndex page = pages.first; page < pages.limit; ++page) {
    if (ledger_.is_sealed(page) || !ledger_.is_settled(layout_.footprint(page))) continue;
    ledger_.seal(page);
    append(sealed, {page, page + 1});
  }
}

// Page by page, a CleanBitmap would hold the lock for a millisecond.
void Receiver::seal_small(ChunkRange chunks, std::vector<PageRange>& sealed) {
  PageRange pages = layout_.pages(chunks);
  BlockMap settled = ledger_.settled();
  for (ChunkIndex chunk = chunks.first; chunk < chunks.limit; ++chunk) {
    PageIndex first = pages.first + (chunk - chunks.first) * kChunkBlocks;
    BlockMask fresh = ledger_.seal(first, settled[chunk] & first_blocks(pages.limit - first));
    for (BlockRun run : BlockRuns(fresh)) {
      append(sealed, {first + run.first, first + run.first + run.count});
    }
  }
}

}  // namespace pageferry
