#pragma once

#include <memory>
#include <span>

#include "agent/migration/fingerprinter.h"
#include "core/sender.h"

namespace pageferry {

// Finds out which blocks of a piece have to travel. Each lane has its own.
class Examiner {
 public:
  explicit Examiner(const FingerprintKey& key) : hash_(key) {}

  // `chunk` is the guest's memory. In precopy, this brings `fingerprints` up to date.
  Changes examine(const Piece& piece, const std::byte* chunk,
                  std::span<Fingerprint, kChunkBlocks> fingerprints);

  // Where to send the last piece's blocks from. In precopy it is a copy, so that the guest cannot
  // change a block between its being hashed and its being sent.
  const std::byte* examined() const { return examined_; }

 private:
  struct alignas(kBlockBytes) Copy : std::array<std::byte, kChunkBytes> {};

  const Fingerprinter hash_;
  const std::unique_ptr<Copy> copy_ = std::make_unique_for_overwrite<Copy>();
  const std::byte* examined_ = nullptr;
};

}  // namespace pageferry
