#pragma once

#include "agent/migration/fingerprinter.h"
#include "wire/patch.h"

namespace pageferry {

// Applies patches at the destination. Any number of threads may use it at once.
class Patcher {
 public:
  explicit Patcher(const FingerprintKey& key) : hash_(key) {}

  // Returns true if the block is now what the source has.
  bool apply(const wire::Patch& patch, std::byte* block) const {
    patch.apply(block);
    return patch.slices == wire::kAllSlices || hash_(block) == patch.fingerprint;
  }

 private:
  const Fingerprinter hash_;
};

}  // namespace pageferry
