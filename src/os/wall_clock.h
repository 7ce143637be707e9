#pragma once

#include <chrono>
#include <cstdint>

#include "base/units.h"

namespace pageferry {

inline int64_t unix_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

}  // namespace pageferry
