#include "sim/planting.h"

#include <cstdlib>

namespace pageferry::sim {
namespace {

[[gnu::constructor]] void choose_bug() {
  if (const char* name = std::getenv("PLANTED_BUG")) planted_bug = name;
}

}  // namespace
}  // namespace pageferry::sim
