#include "vmm/fence/digest.h"

#define XXH_INLINE_ALL  // A VMM need not link that library for this.
#include <xxhash.h>

namespace pageferry::fence {

uint64_t digest_of(std::span<const std::byte> bytes) {
  return XXH3_64bits(bytes.data(), bytes.size()) | 1;
}

}  // namespace pageferry::fence
