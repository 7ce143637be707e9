#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/result.h"

// A saved state is a list of fields, padding, and a checksum of both. Both guests are the same
// program, so the fields are plain copies of its structures.
namespace pageferry::guest {

using Fields = std::vector<std::span<std::byte>>;

template <typename T>
  requires std::is_trivially_copyable_v<T>
std::span<std::byte> as_field(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

// The result has at least `min_bytes`.
std::vector<std::byte> pack_state(const Fields& fields, size_t min_bytes);

// Fills `fields`. If the state is damaged or too short, it fails and leaves them alone.
Result<> unpack_state(std::span<const std::byte> state, const Fields& fields);

}  // namespace pageferry::guest
