#include "os/descriptor.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <filesystem>
#include <fstream>

namespace pageferry {
namespace {

rlim_t table_size() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "FDSize:";) continue;
  rlim_t size = 0;
  status >> size;
  return size;
}

ptrdiff_t open_descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

TEST(DescriptorTable, GrowsBeyondTheSoftLimitAndLeavesThatAsItWas) {
  rlimit before{}, after{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &before), 0);
  const rlimit low{128, before.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &low), 0);
  const ptrdiff_t were_open = open_descriptors();

  grow_descriptor_table();

  EXPECT_GE(table_size(), std::min<rlim_t>(16384, before.rlim_max));
  EXPECT_EQ(open_descriptors(), were_open);
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &after), 0);
  EXPECT_EQ(after.rlim_cur, low.rlim_cur);
  EXPECT_EQ(::setrlimit(RLIMIT_NOFILE, &before), 0);
}

}  // namespace
}  // namespace pageferry
