#include "delta/patcher.h"

#include <cstring>

#include "base/planted.h"

namespace pageferry {

bool Patcher::apply(const wire::Patch& patch, std::byte* block, const std::byte* next) const {
  if (next == nullptr) next = block;
  if (patch.moved == 0) {
    patch.apply(block, block);
    if (PF_BUG(tags_are_trusted)) return true;
    return patch.slices == wire::kAllSlices || hash_(block, next) == patch.fingerprint;
  }
  // What moves is right only if the base is, so the result is checked before it is written.
  alignas(64) std::array<std::byte, kBlockBytes> made;
  std::memcpy(made.data(), block, kBlockBytes);
  patch.apply(block, made.data());
  if (hash_(made.data(), next) != patch.fingerprint && !PF_BUG(moves_are_trusted))
    return hash_(block) == patch.fingerprint;
  std::memcpy(block, made.data(), kBlockBytes);
  return true;
}

}  // namespace pageferry
