#pragma once

#include "delta/fingerprinter.h"
#include "wire/patch.h"

namespace pageferry {

// Applies patches at the destination. Any number of threads may use it at once.
class Patcher {
 public:
  explicit Patcher(const FingerprintKey& key) : hash_(key) {}

  // Returns true if the block is now what the source has, as it also is after a repeat.
  //
  // It writes only bytes of the new block. So applying a patch twice or in part, or to a block that
  // was not what the source took it for, does no more harm than writing part of the whole would.
  // It prefetches the block at `next`, if there is one.
  bool apply(const wire::Patch& patch, std::byte* block, const std::byte* next = nullptr) const;

 private:
  const Fingerprinter hash_;
};

}  // namespace pageferry
