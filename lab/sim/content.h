#pragma once

#include <bit>
#include <cstddef>
#include <span>

#include "base/limits.h"

namespace pageferry::sim {

// What a block holds. It stands for its own fingerprint.
using Content = uint8_t;
inline constexpr Content kZeros = 0;
inline constexpr Content kGarbage = 255;  // Torn or damaged. No guest writes it.

// The driver hands guest memory from a VM to a connection and back, and never looks at it. So it is
// given addresses at which nothing is mapped: that of a Content, magnified to the size of a block.
inline constexpr uintptr_t kMagnified = uintptr_t{1} << 62;

inline std::span<std::byte> magnify(std::span<Content> blocks) {
  uintptr_t address = kMagnified + std::bit_cast<uintptr_t>(blocks.data()) * kBlockBytes;
  return {std::bit_cast<std::byte*>(address), blocks.size() * kBlockBytes};
}

inline bool is_magnified(const std::byte* address) {
  return std::bit_cast<uintptr_t>(address) >= kMagnified;
}

// The block in which a magnified address lies.
inline Content* block_at(const std::byte* address) {
  return std::bit_cast<Content*>((std::bit_cast<uintptr_t>(address) - kMagnified) / kBlockBytes);
}

}  // namespace pageferry::sim
