#pragma once

namespace pageferry {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace pageferry

// Asserts on our own mistakes, in every build. A peer's or a VMM's bad input is an Error instead.
#define PF_CHECK(condition) \
  ((condition) ? void() : ::pageferry::check_failed(#condition, __FILE__, __LINE__))
