#pragma once

#include <memory>
#include <span>

#include "agent/migration/fingerprinter.h"
#include "core/transfer/block_table.h"

namespace pageferry {

// Finds out which blocks of a batch have to travel, and where they lie. Each lane has its own.
class Differ {
 public:
  explicit Differ(const FingerprintKey& key) : hash_(key) {}

  void begin_batch() { used_ = found_ = given_ = 0; }

  // `chunk` is the guest's memory. In precopy, this brings `fingerprints` up to date, and copies
  // the blocks that have changed, so that the guest cannot write between hashing and sending.
  Changes diff(const Piece& piece, const std::byte* chunk,
               std::span<Fingerprint, kChunkBlocks> fingerprints);

  // For memory that cannot be read in place: the caller copies the piece's doubtful blocks, one
  // after another, to space() and then calls diff_copy().
  std::span<std::byte> space() { return std::span(*copy_).subspan(used_ * kBlockBytes); }
  Changes diff_copy(const Piece& piece, std::span<Fingerprint, kChunkBlocks> fingerprints);

  // The next of the batch's blocks of data, or several that lie side by side, but at most `blocks`.
  std::span<const std::byte> take_data(size_t blocks);

 private:
  struct alignas(kBlockBytes) Copy : std::array<std::byte, kChunkBytes> {};

  void note(const std::byte* block, unsigned index, Changes& changes);

  const Fingerprinter hash_;
  const std::unique_ptr<Copy> copy_ = std::make_unique_for_overwrite<Copy>();
  size_t used_ = 0;  // Blocks of the copy.
  std::array<const std::byte*, kChunkBlocks> data_;
  size_t found_ = 0;
  size_t given_ = 0;
};

}  // namespace pageferry
