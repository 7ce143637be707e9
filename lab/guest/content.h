#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

// The bytes that a key stands for: zeros for the key 0, and otherwise noise that does not compress.
// Lengths are multiples of 32 bytes. Sanitizers do not see these accesses, because their shadow of
// guest memory would be as large as the guest, and would fault when the guest does not.
namespace pageferry::guest {

void write_content(std::span<std::byte> bytes, uint64_t key);
bool has_content(std::span<const std::byte> bytes, uint64_t key);

}  // namespace pageferry::guest
