#include "vmm/qemu/inventory.h"

#include <gtest/gtest.h>

namespace pageferry::qemu {
namespace {

TEST(Inventory, AfterABlockJobAnAdapterThatKnowsNeitherAddressesNorSizesWillDo) {
  const Inventory older = {{"the disk vda", "/db.qcow2"}, {"the total of devices", "1"}};
  Inventory ours = older;
  ours["the guest's address of the disk vda"] = "0000:00:02.0";
  ours["the size of the disk vda"] = "1024";
  EXPECT_EQ(demands(ours, ours, {.rest = true}), older);
  EXPECT_FALSE(check_same(demands(ours, ours, {.addresses = true}), older));
  EXPECT_FALSE(check_same(demands(ours, ours, {.sizes = true}), older));
}

}  // namespace
}  // namespace pageferry::qemu
