#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>
#include <type_traits>

namespace pageferry::cli {

// Markup. Text gets into it only through html(), which escapes it.
struct Html {
  std::string markup;

  void operator+=(const Html& more) { markup += more.markup; }
};

// Safe between tags, and in an attribute in quotes.
std::string escaped(std::string_view text);
inline std::string escaped(const Html& part) { return part.markup; }
template <typename T>
  requires std::is_arithmetic_v<T>
T escaped(T number) {
  return number;
}

template <typename T>
using Escaped = decltype(escaped(std::declval<const T&>()));

template <typename... Args>
Html html(fmt::format_string<Escaped<Args>...> format, const Args&... args) {
  return {fmt::format(format, escaped(args)...)};
}

}  // namespace pageferry::cli
