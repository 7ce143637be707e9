#include "core/transfer/clean_blocks.h"

#include <algorithm>

namespace pageferry {

WatchId CleanBlocks::begin_watch() {
  watched_ = {};
  return ++watch_;
}

Findings CleanBlocks::handle_scanned(const Scan& scan, Findings found) {
  PF_CHECK(found.first == scan.chunks.first && found.watch <= watch_);
  bool is_ours = found.watch == watch_ && watch_ != WatchId{};
  for (size_t i = 0; i < scan.chunks.size(); ++i) {
    ChunkIndex chunk = scan.chunks.first + i;
    if (!is_ours || !is_watched(chunk)) found.written[i] = kAllBlocks;
    doubt(chunk, found.written[i]);
  }
  if (is_ours && scan.chunks.first <= watched_) watched_ = std::max(watched_, scan.chunks.limit);
  if (scan.last) PF_CHECK(std::exchange(proven_, scan.chunks.limit) == scan.chunks.first);
  return found;
}

BlockMask CleanBlocks::proven(ChunkIndex chunk, BlockMask blocks) const {
  blocks &= clean_[chunk];
  PF_CHECK(blocks == 0 || chunk < proven_);
  return blocks;
}

std::span<const BlockMask> CleanBlocks::proven(ChunkRange chunks) const {
  PF_CHECK(chunks.limit <= proven_);
  return std::span(masks_).subspan(chunks.first.value, chunks.size());
}

}  // namespace pageferry
