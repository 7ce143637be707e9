#pragma once

#include <sys/random.h>

#include <type_traits>

#include "base/check.h"

namespace pageferry {

// A value of which every bit is secret and random.
template <typename T>
  requires std::has_unique_object_representations_v<T>
T draw_random() {
  T value;
  PF_CHECK(::getrandom(&value, sizeof value, 0) == sizeof value);
  return value;
}

}  // namespace pageferry
