#include "agent/migration/steering.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

TEST(Steering, PostcopyNeedsBothThePermissionAndTheOrder) {
  auto starts = [](unsigned flags) { return terms_of({.flags = flags}).starts_postcopy; };
  EXPECT_FALSE(starts(PAGEFERRY_ALLOW_POSTCOPY));
  EXPECT_FALSE(starts(PAGEFERRY_START_POSTCOPY));
  EXPECT_TRUE(starts(PAGEFERRY_ALLOW_POSTCOPY | PAGEFERRY_START_POSTCOPY));
}

}  // namespace
}  // namespace pageferry
