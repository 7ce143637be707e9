#include "core/transfer/receiver.h"

#include <algorithm>

namespace pageferry {

void append(std::vector<PageRange>& runs, PageRange pages) {
  if (runs.empty() || runs.back().limit != pages.first) runs.push_back(pages);
  runs.back().limit = pages.limit;
}

Receiver::Receiver(BlockLedger& ledger)
    : ledger_(ledger),
      layout_(ledger.layout()),
      claim_counts_(layout_.chunk_limit().value),
      may_hold_data_(layout_.chunk_limit().value) {}

void Receiver::for_each_claim(ChunkIndex chunk, auto use) {
  if (claim_counts_[chunk.value] == 0) return;
  for (auto& claims : claims_) {
    for (Claim& claim : claims) {
      if (claim.chunk == chunk) use(claim);
    }
  }
}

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
  for (LaneId lane : LaneSet::all()) revoke(lane);
}

Result<> Receiver::begin_frame(LaneId lane, Sequence sequence, bool final,
                               std::span<const wire::Update> updates) {
  drop_claims(lane);
  for (const wire::Update& update : updates) {
    if (!layout_.contains(update.chunk, update.blocks)) return fail("a chunk is out of range");
  }
  if (final) freeze();

  for (const wire::Update& update : updates) {
    if (update.data != 0) may_hold_data_[update.chunk.value] = true;
    Claim claim{sequence, update.chunk, final ? update.blocks : 0, update.data | update.zeros};
    claim.lose(final == frozen_ ? ledger_.settled()[update.chunk] : kAllBlocks);
    for_each_claim(claim.chunk, [&](Claim& rival) {
      (rival.sequence < claim.sequence ? rival : claim).lose(rival.writes & claim.writes);
    });
    claims_[lane.value].push_back(claim);
    ++claim_counts_[claim.chunk.value];
  }
  return {};
}

void Receiver::drop_claims(LaneId lane) {
  for (const Claim& claim : claims_[lane.value]) {
    PF_CHECK(claim.writing == 0);
    --claim_counts_[claim.chunk.value];
  }
  claims_[lane.value].clear();
}

std::optional<Writable> Receiver::begin_write(LaneId lane) {
  for (const Claim& claim : claims_[lane.value]) {
    if (claim_counts_[claim.chunk.value] == 1) continue;
    BlockMask writing = 0;
    for_each_claim(claim.chunk, [&](const Claim& other) { writing |= other.writing; });
    if ((writing & claim.writes) != 0) return {};
  }
  Writable writable;
  for (Claim& claim : claims_[lane.value]) writable.push_back(claim.writing = claim.writes);
  return writable;
}

void Receiver::end_write(LaneId lane) {
  for (Claim& claim : claims_[lane.value]) claim.writing = 0;
}

bool Receiver::is_writing() const {
  return std::ranges::any_of(
      claims_, [](const auto& claims) { return std::ranges::any_of(claims, &Claim::writing); });
}

void Receiver::revoke(LaneId lane) {
  for (Claim& claim : claims_[lane.value]) claim.lose(kAllBlocks);
}

void Receiver::finish_update(LaneId lane, size_t update, std::vector<PageRange>& sealed) {
  Claim& claim = claims_[lane.value][update];
  PF_CHECK(claim.writing == 0);
  BlockMask settles = claim.settles;
  claim.lose(kAllBlocks);
  if (settles == 0) return;
  settle(claim.chunk, {&settles, 1});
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
  BlockMap settled = ledger_.settled();
  uint64_t bytes = 0;
  for (ChunkIndex chunk = first; chunk < chunks.limit; ++chunk) {
    BlockMask blocks = masks[chunk - first] & ~settled[chunk] & ~being_written(chunk);
    bytes += bytes_of(blocks);
    settled[chunk] |= blocks;
  }
  settled_bytes_ += bytes;
}

BlockMask Receiver::being_written(ChunkIndex chunk) {
  BlockMask blocks = 0;
  for_each_claim(chunk, [&](const Claim& claim) { blocks |= claim.writes | claim.writing; });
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
