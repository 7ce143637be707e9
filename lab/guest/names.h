#pragma once

#include <fmt/ranges.h>

#include <span>
#include <string_view>

#include "base/result.h"

namespace pageferry::guest {

// The enumerator called `text`, where `names` lists them in order from zero.
template <typename Enum>
Result<Enum> parse_name(std::string_view text, std::span<const char* const> names) {
  for (size_t i = 0; i < names.size(); ++i) {
    if (text == names[i]) return static_cast<Enum>(i);
  }
  return fail(Error::Kind::kInvalid, "\"{}\" is none of {}", text, fmt::join(names, ", "));
}

}  // namespace pageferry::guest
