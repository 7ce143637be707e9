#include "base/block_set.h"

namespace pageferry {

uint64_t BlockSet::bytes(ChunkRange chunks) const {
  uint64_t bytes = whole_.count(chunks) * kChunkBytes;
  in_part_.for_each_run(true, chunks, [&](ChunkRange run) {
    for (ChunkIndex chunk = run.first; chunk < run.limit; ++chunk)
      bytes += whole_[chunk] ? 0 : bytes_of(masks_[chunk]);
  });
  return bytes;
}

uint64_t BlockSet::add(ChunkIndex chunk, BlockMask blocks) const {
  BlockMask before = (*this)[chunk];
  put(chunk, before | blocks);
  return bytes_of(blocks & ~before);
}

uint64_t BlockSet::add(const MostOf& most) const {
  constexpr size_t kExceptionsAhead = 16;
  uint64_t added = 0;
  std::span rest = most.exceptions;
  for (ChunkIndex first{most.chunks.first.value / kWordChunks * kWordChunks};
       first < most.chunks.limit; first = first + kWordChunks) {
    uint64_t chunks = first_blocks(most.chunks.limit - first);
    if (first < most.chunks.first) chunks &= ~first_blocks(most.chunks.first - first);
    for (; !rest.empty() && rest.front().chunk < first + kWordChunks; rest = rest.subspan(1)) {
      if (rest.size() > kExceptionsAhead) prefetch(rest[kExceptionsAhead].chunk);
      chunks &= ~(uint64_t{1} << (rest.front().chunk - first));
      added += add(rest.front().chunk, rest.front().blocks);
    }
    added += fill(first, chunks);
  }
  return added;
}

void BlockSet::remove(ChunkRange chunks) const {
  in_part_.set(chunks, false);
  whole_.set(chunks, false);
}

void BlockSet::put(ChunkIndex chunk, BlockMask blocks) const {
  if (in_part_[chunk] || (blocks != 0 && blocks != kAllBlocks)) prefetch_masks_after(masks_[chunk]);
  if (blocks == kAllBlocks) {
    whole_.set(chunk, true);
    return in_part_.set(chunk, false);
  }
  if (blocks != 0) masks_[chunk] = blocks;
  in_part_.set(chunk, blocks != 0);
  whole_.set(chunk, false);
}

uint64_t BlockSet::fill(ChunkIndex first, uint64_t chunks) const {
  const uint64_t fresh = whole_.set_in_word(first, chunks);
  uint64_t added = std::popcount(fresh) * kChunkBytes;
  for (uint64_t left = in_part_.clear_in_word(first, chunks) & fresh; left != 0; left &= left - 1)
    added -= bytes_of(masks_[first + std::countr_zero(left)]);
  return added;
}

}  // namespace pageferry
