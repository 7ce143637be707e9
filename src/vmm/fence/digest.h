#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace pageferry::fence {

// What stands for a name or a saved state in a mark. It is never 0, which stands for none.
uint64_t digest_of(std::span<const std::byte> bytes);
// The key of a VM of that name in a mark.
inline uint32_t key_of(std::string_view name) {
  return static_cast<uint32_t>(digest_of(std::as_bytes(std::span(name))));
}

}  // namespace pageferry::fence
