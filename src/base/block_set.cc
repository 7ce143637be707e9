#include "base/block_set.h"

#include "base/prefetch.h"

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
  uint64_t added = 0;
  ChunkIndex from = most.chunks.first;
  for (auto [chunk, blocks] : most.exceptions) {
    added += fill({from, chunk}) + add(chunk, blocks);
    from = chunk + 1;
  }
  return added + fill({from, most.chunks.limit});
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

uint64_t BlockSet::fill(ChunkRange chunks) const {
  uint64_t before = bytes(chunks);
  whole_.set(chunks, true);
  in_part_.set(chunks, false);
  return chunks.size() * kChunkBytes - before;
}

}  // namespace pageferry
