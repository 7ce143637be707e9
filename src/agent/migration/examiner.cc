#include "agent/migration/examiner.h"

#include <cstring>

namespace pageferry {
namespace {

bool is_zero(const std::byte* block) {
  return block[0] == std::byte{0} && std::memcmp(block, block + 1, kBlockBytes - 1) == 0;
}

}  // namespace

Changes Examiner::examine(const Piece& piece, const std::byte* chunk,
                          std::span<Fingerprint, kChunkBlocks> fingerprints) {
  examined_ = piece.final ? chunk : copy_->data();
  Changes changes;
  BlockMask doubtful = piece.blocks & ~piece.unchanged;
  // Most blocks are seen not to be zero by their first bytes, so fetch all of those at once.
  for (BlockMask left = doubtful; left != 0; left &= left - 1) {
    __builtin_prefetch(chunk + std::countr_zero(left) * kBlockBytes);
  }
  for (BlockMask left = doubtful; left != 0; left &= left - 1) {
    unsigned index = std::countr_zero(left);
    BlockMask bit = BlockMask{1} << index;
    uint64_t offset = index * kBlockBytes;
    // If the guest is writing the block right now, the next scan says so.
    if ((piece.comparable & bit) != 0 && hash_(chunk + offset) == fingerprints[index]) continue;

    const std::byte* block = examined_ + offset;
    if (!piece.final) {
      std::memcpy(copy_->data() + offset, chunk + offset, kBlockBytes);
      fingerprints[index] = hash_(block);
    }
    (is_zero(block) ? changes.zeros : changes.data) |= bit;
  }
  return changes;
}

}  // namespace pageferry
