#include "vmm/qemu/run_control/gate.h"

#include <gtest/gtest.h>

namespace pageferry::qemu {
namespace {

TEST(Gate, IsRefusedByAProgramWithoutQemusHooks) { EXPECT_FALSE(Gate().install()); }

TEST(Gate, AStartWhileTheStateIsSavedFailsThatMoveOnly) {
  Gate gate;
  gate.expect_save();
  gate.pass("start");
  EXPECT_FALSE(gate.shut());
  gate.open();
  gate.pass("start");
  gate.expect_save();
  EXPECT_TRUE(gate.shut());
}

TEST(GateDeathTest, NothingPassesWhileTheStateIsLoadedOrOnceTheVmHasMoved) {
  Gate gate;
  gate.expect_load();
  EXPECT_EXIT(gate.pass("start"), testing::ExitedWithCode(1), "still loading");
  gate.close_for_good();
  EXPECT_EXIT(gate.pass("start"), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace pageferry::qemu
