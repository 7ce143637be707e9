#include "vmm/qemu/inspect/inventory.h"

#include <gtest/gtest.h>

namespace pageferry::qemu {
namespace {

TEST(Inventory, DemandsWhatHasChangedOrIsInDoubt) {
  const Inventory files = {{"the disk vda", "/db.qcow2"}, {"the total of devices", "1"}};
  const Inventory address = {{"the guest's address of the disk vda", "0000:00:02.0"}};
  const Inventory size = {{"the size of the disk vda", "1024"}};
  Inventory all;
  for (const Inventory& part : {files, address, size}) all.insert(part.begin(), part.end());
  EXPECT_EQ(demands(all, all, {.rest = true}), files);
  EXPECT_EQ(demands(all, all, {.addresses = true}), address);
  EXPECT_EQ(demands(all, all, {.sizes = true}), size);

  Inventory before = all;
  before["the size of the disk vda"] = "512";
  EXPECT_EQ(demands(before, all, {}), size);
  EXPECT_FALSE(check_same(size, before));
}

}  // namespace
}  // namespace pageferry::qemu
