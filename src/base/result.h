#pragma once

#include <fmt/core.h>

#include <expected>
#include <string>
#include <utility>

namespace pageferry {

// A failure that is not our own mistake. The message names the step that failed and, where a
// person can do something about it, what to do next. It never holds guest memory.
struct Error {
  enum class Kind {
    kFailed,    // The system or the network let us down.
    kInvalid,   // The input is wrong, and would be wrong again.
    kNotFound,  // No such VM or migration.
    kRefused,   // Not in the present state.
    kPending,   // The request stands, and another host has yet to decide on it.
  };

  Kind kind = Kind::kFailed;
  std::string message;
};

template <typename T = void>
using Result = std::expected<T, Error>;

template <typename... Args>
std::unexpected<Error> fail(Error::Kind kind, fmt::format_string<Args...> format, Args&&... args) {
  return std::unexpected(Error{kind, fmt::format(format, std::forward<Args>(args)...)});
}

template <typename... Args>
std::unexpected<Error> fail(fmt::format_string<Args...> format, Args&&... args) {
  return fail(Error::Kind::kFailed, format, std::forward<Args>(args)...);
}

}  // namespace pageferry

// Evaluates to the value of a Result, or returns its error from the enclosing function.
#define PF_TRY(...)                                                       \
  ({                                                                      \
    auto pf_result = (__VA_ARGS__);                                       \
    if (!pf_result) return std::unexpected(std::move(pf_result).error()); \
    std::move(pf_result).value();                                         \
  })
