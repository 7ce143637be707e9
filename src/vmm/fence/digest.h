#pragma once

#include <cstdint>
#include <span>

namespace pageferry::fence {

// What stands for a name or a saved state in a mark. It is never 0, which stands for none.
uint64_t digest_of(std::span<const std::byte> bytes);

}  // namespace pageferry::fence
