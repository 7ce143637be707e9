#include "agent/migration/comparer.h"

#include "delta/differ.h"

namespace pageferry {

void Comparer::compare(Piece& piece, const GuestMemory& memory) const {
  Extent chunk = ledger_.layout().extent(ChunkRange{piece.chunk, piece.chunk + 1});
  std::span fingerprints = ledger_.fingerprints(piece.chunk);
  bool in_place = !memory.has_small_pages(chunk.region) && memory.intact();
  alignas(kBlockBytes) std::array<std::byte, kChunkBytes> copy;

  BlockMask unchanged = 0;
  for (BlockRun run : BlockRuns(piece.to_compare())) {
    uint64_t offset = chunk.offset + run.offset();
    if (!in_place && !memory.peek(chunk.region, offset, std::span(copy).first(run.bytes()))) return;
    const std::byte* blocks = in_place ? memory.at(chunk.region, offset) : copy.data();
    unchanged |= find_unchanged(hash_, run, blocks, fingerprints);
  }
  // A mapping that has broken reads as zeros, which must not pass for the guest's.
  if (in_place && !memory.intact()) return;
  piece.unchanged |= unchanged;
  piece.compared = true;
}

}  // namespace pageferry
