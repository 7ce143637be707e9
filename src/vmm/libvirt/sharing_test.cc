#include "vmm/libvirt/sharing.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace pageferry::libvirt {
namespace {

using Words = std::vector<std::string>;

constexpr const char* kPlain = R"({"qom-type":"memory-backend-ram","id":"pc.ram","size":4194304})";
constexpr const char* kHuge = R"({"qom-type":"memory-backend-memfd","hugetlb":true,"share":false})";
constexpr SmallPages kReady{.has_folder = true, .available_bytes = 6 * kMiB};

bool is_left_alone(const Words& command, SmallPages host) {
  Words copy = command;
  return share_memory(copy, host).value_or(Words()).empty() && copy == command;
}

TEST(Sharing, SmallPagesKeepTheirNameAndSize) {
  Words command{"qemu", "-object", kPlain};
  ASSERT_EQ(share_memory(command, kReady).value_or(Words()), Words{"pc.ram"});
  EXPECT_EQ(parse(command[2]), parse(R"({"qom-type":"memory-backend-file","id":"pc.ram",
      "mem-path":"/run/pageferry.memory","align":2097152,
      "size":4194304,"share":true,"x-use-canonical-path-for-ramblock-id":false})"));
}

TEST(Sharing, SmallPagesStayPrivateWhereSharingWouldCostTheHostMemory) {
  SmallPages with_ksm = kReady;
  with_ksm.runs_ksm = true;
  EXPECT_TRUE(is_left_alone({"qemu", "-object", kPlain}, with_ksm));
  EXPECT_FALSE(
      is_left_alone({"qemu", "-machine", "q35,mem-merge=off", "-object", kPlain}, with_ksm));
  EXPECT_TRUE(is_left_alone({"qemu", "-object", kPlain, "-object", kPlain}, kReady));
  EXPECT_TRUE(is_left_alone({"qemu", "-object", kPlain}, {.available_bytes = kGiB}));
}

TEST(Sharing, NothingIsSharedUnlessThatGetsTheDomainOntoPageferry) {
  EXPECT_FALSE(is_left_alone({"qemu", "-object", kHuge, "-device", "e1000"}, {}));
  EXPECT_TRUE(is_left_alone({"qemu", "-object", kHuge, "-object", kPlain}, {}));
  EXPECT_TRUE(
      is_left_alone({"qemu", "-object", kPlain, "-device", R"({"driver":"vfio-pci"})"}, kReady));
}

TEST(Sharing, SmallPagesStayPrivateWhereATouchCouldFailOrASnapshotWouldFillThem) {
  SmallPages strict = kReady;
  strict.forbids_overcommit = true;
  EXPECT_TRUE(is_left_alone({"qemu", "-object", kPlain}, strict));
  EXPECT_TRUE(is_left_alone({"qemu", "-object", kPlain, "-loadvm", "monday"}, kReady));
}

TEST(Sharing, APluggedBackendStaysPrivateIfItWouldAtAStart) {
  for (const Json& option : {Json{{"reserve", false}}, Json{{"discard-data", true}}}) {
    for (const char* backend : {kPlain, kHuge}) {
      Json object = parse(backend);
      object.update(option);
      EXPECT_TRUE(is_left_alone({"qemu", "-object", to_line(object)}, kReady));
      SmallPages host = kReady;
      EXPECT_FALSE(share_backend(object, host));
    }
  }
}

TEST(Sharing, OnlyADimmOfAnOddSizeGetsAMemfdToArriveOn) {
  const Words before{"-object", R"({"qom-type":"memory-backend-ram","id":"a","size":1048576})",
                     "-object", R"({"qom-type":"memory-backend-ram","id":"b","size":2097152})",
                     "-object", R"({"qom-type":"memory-backend-ram","id":"c","size":3145728})",
                     "-device", R"({"driver":"pc-dimm","memdev":"b"})",
                     "-device", R"({"driver":"pc-dimm","memdev":"c"})"};
  Words after = before;
  admit_odd_dimms(after);
  EXPECT_EQ(text_in(parse(after[5]), "qom-type"), "memory-backend-memfd");
  after[5] = before[5];
  EXPECT_EQ(after, before);
}

TEST(Sharing, AUsersFileIsNeverWrittenTo) {
  EXPECT_TRUE(is_left_alone(
      {"qemu", "-object", R"({"qom-type":"memory-backend-file","mem-path":"/proc/self/exe"})"},
      kReady));
}

}  // namespace
}  // namespace pageferry::libvirt
