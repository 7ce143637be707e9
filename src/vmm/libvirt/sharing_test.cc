#include "vmm/libvirt/sharing.h"

#include <gtest/gtest.h>

namespace pageferry::libvirt {
namespace {

using Words = std::vector<std::string>;

constexpr const char* kPlain = R"({"qom-type":"memory-backend-ram","id":"pc.ram","size":4096})";
constexpr const char* kHuge = R"({"qom-type":"memory-backend-memfd","hugetlb":true,"share":false})";

bool is_left_alone(const Words& command, bool also_small_pages) {
  Words copy = command;
  return !share_memory(copy, also_small_pages) && copy == command;
}

TEST(Sharing, SmallPagesAreSharedOnlyOnRequestAndKeepTheirName) {
  Words command{"qemu", "-object", kPlain};
  EXPECT_TRUE(is_left_alone(command, false));
  ASSERT_TRUE(share_memory(command, true));
  EXPECT_EQ(parse(command[2]), parse(R"({"qom-type":"memory-backend-file","id":"pc.ram",
      "mem-path":"/var/lib/pageferry-memory","align":2097152,
      "size":4096,"share":true,"x-use-canonical-path-for-ramblock-id":false})"));
}

TEST(Sharing, NothingIsSharedUnlessThatGetsTheDomainOntoPageferry) {
  EXPECT_FALSE(is_left_alone({"qemu", "-object", kHuge, "-device", "e1000"}, false));
  EXPECT_TRUE(is_left_alone({"qemu", "-object", kHuge, "-object", kPlain}, false));
  EXPECT_TRUE(
      is_left_alone({"qemu", "-object", kPlain, "-device", R"({"driver":"vfio-pci"})"}, true));
}

TEST(Sharing, AUsersFileIsNeverWrittenTo) {
  EXPECT_TRUE(is_left_alone(
      {"qemu", "-object", R"({"qom-type":"memory-backend-file","mem-path":"/proc/self/exe"})"},
      true));
}

}  // namespace
}  // namespace pageferry::libvirt
