#pragma once

#include <optional>
#include <span>
#include <vector>

#include "memory/guarded_mapping.h"

namespace pageferry {

// Room in a memfd for some bytes, behind a word that is one more than their count once they are
// whole. The memfd has to outlive this.
class Shelf {
 public:
  Shelf(const Fd& memfd, uint64_t offset, uint64_t most_bytes)
      : memfd_(&memfd), offset_(offset), most_bytes_(most_bytes) {}

  Result<> keep(std::span<const std::byte> bytes) const;
  // It fails if that cannot be told now.
  Result<std::optional<std::vector<std::byte>>> kept() const;
  // The same for bytes that the word does not count yet.
  Result<std::optional<std::vector<std::byte>>> read(uint64_t count) const;

 private:
  Result<GuardedMapping> map(uint64_t bytes) const;

  const Fd* memfd_;
  uint64_t offset_;
  uint64_t most_bytes_;
};

}  // namespace pageferry
