#pragma once

#include <memory>
#include <span>

#include "core/sender.h"

namespace pageferry {

// Finds out which blocks of a piece have to travel. Each lane has its own.
//
// Fingerprints are GHASH under the migration's secret key. Neither they nor the key leave the host,
// so a guest that tries to make two blocks collide succeeds once in 2^120 times.
class Examiner {
 public:
  explicit Examiner(const FingerprintKey& key);
  ~Examiner();

  // `chunk` is the guest's memory. In precopy, this brings `fingerprints` up to date.
  Changes examine(const Piece& piece, const std::byte* chunk,
                  std::span<Fingerprint, kChunkBlocks> fingerprints);

  // Where to send the last piece's blocks from. In precopy it is a copy, so that the guest cannot
  // change a block between its being hashed and its being sent.
  const std::byte* examined() const { return examined_; }

 private:
  struct Workspace;

  Fingerprint hash(const std::byte* block) const;

  std::unique_ptr<Workspace> workspace_;
  const std::byte* examined_ = nullptr;
};

}  // namespace pageferry
