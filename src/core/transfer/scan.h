#pragma once

#include <vector>

#include "base/layout.h"
#include "base/limits.h"

namespace pageferry {

// Memory that a writer keeps rewriting whole, as a log's buffer is, is told from the rest in
// aligned stretches of 2 MiB. One hot chunk among cold ones, left for postcopy, would keep many
// vCPUs waiting.
inline constexpr uint64_t kStretchChunks = 8;
inline constexpr uint64_t kStretchBytes = kStretchChunks * kChunkBytes;
using StretchIndex = Id<struct StretchTag>;

constexpr StretchIndex stretch_of(ChunkIndex chunk) { return {chunk.value / kStretchChunks}; }
constexpr ChunkIndex first_chunk_of(StretchIndex stretch) {
  return {stretch.value * kStretchChunks};
}
inline uint64_t stretch_count(const Layout& layout) {
  return divide_up(layout.chunk_limit().value, kStretchChunks);
}

// How the source learns which blocks were written.
enum class Tracking : uint8_t {
  kPages,      // The kernel tracks whole pages.
  kLog,        // The VMM logs blocks.
  kComparing,  // Nothing can be trusted, so all memory is compared after the pause.
};

// One run of a dirty log, or of the kernel's write tracking, without a gap. Zero is "none".
using WatchId = Id<struct WatchTag>;

// A look at which blocks of some chunks have been written. A scan of precopy also has later writes
// to those blocks tracked anew. The last scan is of the paused VM.
struct Scan {
  ChunkRange chunks;
  bool last = false;
};

// What a scan found, for each of its chunks.
struct Findings {
  // At first every block counts as written. So it stays, unless something vouches for it.
  explicit Findings(const Scan& scan)
      : first(scan.chunks.first), written(scan.chunks.size(), kAllBlocks), hole(written.size()) {}

  void mark(const Layout& layout, Extent extent, bool is_written) {
    layout.for_each_chunk(extent, [&](ChunkIndex chunk, BlockMask blocks) {
      BlockMask& mask = written[chunk - first];
      mask = is_written ? mask | blocks : mask & ~blocks;
    });
  }

  ChunkIndex first;
  WatchId watch;                   // Whose word this is. CleanBlocks says how far it is believed.
  std::vector<BlockMask> written;  // The blocks that may have changed since the last scan.
  std::vector<bool> hole;          // None of it is allocated, and any later write will be found.
};

}  // namespace pageferry
