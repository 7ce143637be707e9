#pragma once

// The build of pageferry-sim-planted puts this before each file of the product.

#include <string_view>

#include "base/check.h"

namespace pageferry::sim {

inline std::string_view planted_bug;

}  // namespace pageferry::sim

#define PF_BUG(name) (::pageferry::sim::planted_bug == #name)

// It is the simulator that has to find the bug, so the product's assertions are off.
#undef PF_CHECK
#define PF_CHECK(condition) static_cast<void>(condition)
