#include "vmm/qemu/hooks/mappings.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

namespace pageferry::qemu {
namespace {

// UBSan, which we build with ASan, needs a pipe to check an object's type.
#if !defined(__SANITIZE_ADDRESS__)
TEST(OtherWriters, AreUnknownIfNoFileCanBeOpened) {
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{.rlim_cur = 0, .rlim_max = usual.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &none), 0);
  const bool is_alone = check_no_other_writers({}).has_value();
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &usual), 0);
  EXPECT_FALSE(is_alone);
}
#endif

}  // namespace
}  // namespace pageferry::qemu
