#pragma once

#include <vector>

#include "base/block_set.h"
#include "core/transfer/scan.h"

namespace pageferry {

// The blocks that need not be looked at again, because the destination holds them as they are.
//
// A block is clean only if writes have been tracked, without a gap, since before it was read. Each
// such unbroken run of a dirty log, or of the kernel's write tracking, is a watch, and a scan's
// findings name the watch that made them. A watch can speak only for what was read after its own
// first scan of a chunk. So that first scan, and any scan by another watch or by none, counts every
// block as written, whatever it has found.
//
// Blocks are settled at the destination without being read only through proven().
class CleanBlocks {
 public:
  explicit CleanBlocks(const Layout& layout) : clean_(layout.chunk_limit()) {}

  // Tracking has started, or started again. No earlier watch is believed from here on.
  WatchId begin_watch();
  // Whether the present watch has scanned the chunk, and so knows of all writes since.
  bool is_watched(ChunkIndex chunk) const { return chunk < watched_; }

  // Returns the chunks that it cannot speak for, all of whose blocks count as written.
  ChunkRange handle_scanned(const Findings& found, bool last);
  // The blocks are read after this call, or are a hole that the latest scan has seen.
  void handle_read(ChunkIndex chunk, BlockMask blocks) { clean_.add(chunk, blocks); }
  void doubt(ChunkIndex chunk, BlockMask blocks) { clean_.remove(chunk, blocks); }

  // Clean as far as is known. The guest may have written them since the latest scan.
  BlockMask operator[](ChunkIndex chunk) const { return clean_[chunk]; }
  // The first of these chunks that is not clean throughout, or else their limit.
  ChunkIndex first_doubtful(ChunkRange chunks) const {
    return clean_.whole_chunks().find(false, chunks);
  }

  // Clean for good. Ask only for chunks that have had the last scan, or have no clean blocks.
  BlockMask proven(ChunkIndex chunk, BlockMask blocks) const;
  // It ends early where there would be more than kMaxExceptions, which it keeps in `exceptions`.
  MostOf proven(ChunkRange chunks, std::vector<ChunkBlocks>& exceptions) const;

 private:
  Owned<BlockSet> clean_;
  WatchId watch_;
  ChunkIndex watched_;  // The present watch has scanned all chunks before this,
  ChunkIndex proven_;   // and the last scan all before this.
};

}  // namespace pageferry
