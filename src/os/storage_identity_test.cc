#include "os/storage_identity.h"

#include <gtest/gtest.h>

#include "os/scratch_dir.h"

namespace pageferry {
namespace {

struct Sysfs : testing::Test {
  std::string identify(std::string_view device) const { return identify_volume(root / device); }

  void stack(const std::string& upper, std::string_view uuid, const std::string& lower) const {
    root.write(upper + "/dm/uuid", uuid);
    std::filesystem::create_directories(root / (upper + "/slaves"));
    std::filesystem::create_directory_symlink(root / lower, root / (upper + "/slaves/" + lower));
  }

  ScratchDir root;
};

TEST_F(Sysfs, AVolumeHasOneIdentityByOnePathOrManyAndBelowEncryption) {
  root.write("sdb/device/wwid", "naa.6001405aa\n");
  root.write("sdc/device/wwid", "naa.6001405bb\n");
  stack("dm-0", "mpath-36001405aa\n", "sdb");
  stack("dm-1", "CRYPT-LUKS1-1234-named-by-this-host\n", "dm-0");
  for (const char* device : {"sdb", "dm-0", "dm-1"})
    EXPECT_EQ(identify(device), "scsi:naa.6001405aa");
  EXPECT_EQ(identify("sdc"), "scsi:naa.6001405bb");
}

TEST_F(Sysfs, PartsOfOneVolumeDiffer) {
  root.write("nvme0n1/wwid", "eui.01\n");
  root.write("nvme0n1/nvme0n1p2/partition", "2\n");
  stack("dm-0", "LVM-groupvolume\n", "nvme0n1");
  EXPECT_EQ(identify("nvme0n1"), "nvme:eui.01");
  EXPECT_EQ(identify("nvme0n1/nvme0n1p2"), "nvme:eui.01 partition 2");
  EXPECT_EQ(identify("dm-0"), "lvm:LVM-groupvolume");
}

TEST_F(Sysfs, AnIdThatMayDifferBetweenHostsIsNoIdentity) {
  root.write("sda/device/wwid", "t10.IET     00010001\n");
  root.write("sdb/device/wwid", "naa.60000000000000000e00000000010001\n");
  root.write("sdb/sdb1/partition", "1\n");
  root.write("sdc/device/wwid", "naa.6001405aa\n");
  stack("dm-0", "part1-mpath-36001405aa\n", "sdc");
  for (const char* device : {"sda", "sdb", "sdb/sdb1", "dm-0", "drbd0"})
    EXPECT_EQ(identify(device), "") << device;
}

}  // namespace
}  // namespace pageferry
