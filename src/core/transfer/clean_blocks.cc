#include "core/transfer/clean_blocks.h"

#include <algorithm>

namespace pageferry {

WatchId CleanBlocks::begin_watch() {
  watched_ = {};
  return ++watch_;
}

ChunkRange CleanBlocks::handle_scanned(const Findings& found, bool last) {
  PF_CHECK(found.watch <= watch_);
  auto [first, limit] = found.chunks;
  bool is_ours = found.watch == watch_ && watch_ != WatchId{};
  ChunkRange unwatched{is_ours ? std::clamp(watched_, first, limit) : first, limit};
  clean_.remove(unwatched);
  for (auto [chunk, blocks] : found.written) doubt(chunk, blocks);
  if (is_ours && first <= watched_) watched_ = std::max(watched_, limit);
  if (last) PF_CHECK(std::exchange(proven_, limit) == first);
  return unwatched;
}

BlockMask CleanBlocks::proven(ChunkIndex chunk, BlockMask blocks) const {
  blocks &= clean_[chunk];
  PF_CHECK(blocks == 0 || chunk < proven_);
  return blocks;
}

MostOf CleanBlocks::proven(ChunkRange chunks, std::vector<ChunkBlocks>& exceptions) const {
  PF_CHECK(chunks.limit <= proven_);
  exceptions.clear();
  ChunkIndex chunk = first_doubtful(chunks);
  for (; chunk < chunks.limit && exceptions.size() < kMaxExceptions;
       chunk = first_doubtful({chunk + 1, chunks.limit})) {
    exceptions.push_back({chunk, clean_[chunk]});
  }
  return {{chunks.first, chunk}, exceptions};
}

}  // namespace pageferry
