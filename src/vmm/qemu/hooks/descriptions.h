#pragma once

#include <string_view>

#include "base/result.h"

// QEMU describes each device's saved state in constant tables, whose layout depends on its version.
namespace pageferry::qemu {

// A VMStateDescription points to its fields within so many words.
inline constexpr size_t kWordsOfDescription = 13;

// Follows the first of `count` words that points to a table whose first word is the text `name`,
// such as a VMStateField or a VMStateInfo. Returns null if none does, or if `words` is null.
// It takes about a millisecond.
const void* const* find_named(const void* const* words, size_t count, std::string_view name);

// Lets a hook be set in such a table.
Result<> make_writable(void* word);

}  // namespace pageferry::qemu
