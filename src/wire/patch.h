#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/fingerprint.h"
#include "base/limits.h"
#include "base/result.h"

namespace pageferry::wire {

using SliceMask = uint16_t;
inline constexpr SliceMask kAllSlices = UINT16_MAX;

// Those slices of a block that the destination is thought to lack.
//
// They are the block's new bytes, and not a difference from its old ones. So applying a patch twice
// or in part, or to a block that was not what the source took it for, does no more harm than
// writing part of the whole block would. The block counts as delivered only if it then has this
// fingerprint. A patch of all slices needs none.
struct Patch {
  SliceMask slices = 0;
  Fingerprint fingerprint{};
  std::span<const std::byte> bytes;  // Of the slices, in order.

  // Writes the slices into a block.
  void apply(std::byte* block) const;
};

uint64_t patch_bytes(SliceMask slices);

// Patches cost each side another copy of their bytes, and the destination a hash of each block. So
// they have to save an eighth.
constexpr bool are_worth_patching(uint64_t blocks, uint64_t patch_bytes) {
  return 8 * patch_bytes < 7 * blocks * kBlockBytes;
}

// Writes a patch of these slices of `block` to the front of `space`, and returns what is left.
std::span<std::byte> put_patch(std::span<std::byte> space, SliceMask slices,
                               const Fingerprint& fingerprint, const std::byte* block);

// Takes a patch off the front of `input`, into which it points.
Result<Patch> take_patch(std::span<const std::byte>& input);

}  // namespace pageferry::wire
