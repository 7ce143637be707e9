#include "core/transfer/clean_blocks.h"

#include <algorithm>

#include "base/planted.h"

namespace pageferry {

WatchId CleanBlocks::begin_watch() {
  if (!PF_BUG(gap_in_the_log)) watched_ = {};
  return ++watch_;
}

ChunkRange CleanBlocks::handle_scanned(const Findings& found, bool last) {
  PF_CHECK(found.watch <= watch_);
  auto [first, limit] = found.chunks;
  bool is_ours = found.watch == watch_ && watch_ != WatchId{};
  ChunkRange unwatched{is_ours ? std::clamp(watched_, first, limit) : first, limit};
  if (PF_BUG(writes_before_the_log) && is_ours) unwatched.first = limit;
  clean_.remove(unwatched);
  for (auto [chunk, blocks] : found.written) {
    if (last || !PF_BUG(forgotten_scan)) doubt(chunk, blocks);
  }
  if (is_ours && (first <= watched_ || PF_BUG(log_comes_on_in_mid_pass)))
    watched_ = std::max(watched_, limit);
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
    exceptions.push_back({chunk});
    if (PF_BUG(exception_left_out)) ++chunk;
  }
  // In a loop of their own, the misses of the cache overlap.
  for (ChunkBlocks& exception : exceptions) exception.blocks = clean_[exception.chunk];
  return {{chunks.first, chunk}, exceptions};
}

}  // namespace pageferry
