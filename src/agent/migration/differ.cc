#include "agent/migration/differ.h"

#include <cstring>

namespace pageferry {
namespace {

bool is_zero(const std::byte* block) {
  return block[0] == std::byte{0} && std::memcmp(block, block + 1, kBlockBytes - 1) == 0;
}

}  // namespace

Changes Differ::diff(const Piece& piece, const std::byte* chunk,
                     std::span<Fingerprint, kChunkBlocks> fingerprints) {
  Changes changes;
  // Most blocks are seen not to be zero by their first bytes, so fetch all of those at once.
  for (BlockMask left = piece.doubtful(); left != 0; left &= left - 1) {
    __builtin_prefetch(chunk + std::countr_zero(left) * kBlockBytes);
  }
  for (BlockMask left = piece.doubtful(); left != 0; left &= left - 1) {
    unsigned index = std::countr_zero(left);
    const std::byte* block = chunk + index * kBlockBytes;
    // If the guest is writing the block right now, the next scan says so.
    if ((piece.to_compare() >> index & 1) != 0 && hash_(block) == fingerprints[index]) continue;
    if (!piece.final) {
      PF_CHECK(used_ < kChunkBlocks);
      block = static_cast<std::byte*>(std::memcpy(space().data(), block, kBlockBytes));
      ++used_;
      fingerprints[index] = hash_(block);
    }
    note(block, index, changes);
  }
  return changes;
}

Changes Differ::diff_copy(const Piece& piece, std::span<Fingerprint, kChunkBlocks> fingerprints) {
  Changes changes;
  for (BlockMask left = piece.doubtful(); left != 0; left &= left - 1, ++used_) {
    unsigned index = std::countr_zero(left);
    const std::byte* block = space().data();
    bool comparable = (piece.to_compare() >> index & 1) != 0;
    if (comparable || !piece.final) {
      Fingerprint fingerprint = hash_(block);
      if (comparable && fingerprint == fingerprints[index]) continue;
      if (!piece.final) fingerprints[index] = fingerprint;
    }
    note(block, index, changes);
  }
  return changes;
}

void Differ::note(const std::byte* block, unsigned index, Changes& changes) {
  if (is_zero(block)) {
    changes.zeros |= BlockMask{1} << index;
    return;
  }
  PF_CHECK(found_ < data_.size());
  data_[found_++] = block;
  changes.data |= BlockMask{1} << index;
}

std::span<const std::byte> Differ::take_data(size_t blocks) {
  PF_CHECK(blocks > 0 && given_ + blocks <= found_);
  const std::byte* start = data_[given_];
  size_t count = 1;
  while (count < blocks && data_[given_ + count] == start + count * kBlockBytes) ++count;
  given_ += count;
  return {start, count * kBlockBytes};
}

}  // namespace pageferry
