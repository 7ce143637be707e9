#include "os/flood_guard.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

class FloodGuardTest : public testing::Test {
 protected:
  // Each takes the thread a tenth of a millisecond, after it has waited for a core.
  void read(int frames, Duration wait = {}) {
    for (int i = 0; i < frames; ++i) {
      guard_.handle_frame(now_);
      cpu_time() += 100us;
      now_ += 100us + wait;
    }
  }

  static Duration& cpu_time() {
    static Duration used;
    return used;
  }

  Instant now_;
  FloodGuard guard_{[] { return cpu_time(); }};
};

TEST_F(FloodGuardTest, ALongBurstIsAFloodUntilItEnds) {
  read(95);
  EXPECT_FALSE(guard_.is_flooded());
  read(10);
  EXPECT_TRUE(guard_.is_flooded());
  guard_.excuse(1s);
  read(1);
  EXPECT_TRUE(guard_.is_flooded());
  guard_.handle_break();
  read(95);
  EXPECT_FALSE(guard_.is_flooded());
}

TEST_F(FloodGuardTest, WaitsForACoreDoNotCount) {
  read(85, 20ms);
  EXPECT_FALSE(guard_.is_flooded());
  read(20, 20ms);
  EXPECT_TRUE(guard_.is_flooded());
}

TEST_F(FloodGuardTest, UsefulWorkIsExcusedOnlyInItsOwnBurst) {
  read(1);
  guard_.excuse(1s);
  read(1000);
  EXPECT_FALSE(guard_.is_flooded());
  guard_.handle_break();
  guard_.excuse(1s);
  read(105);
  EXPECT_TRUE(guard_.is_flooded());
}

}  // namespace
}  // namespace pageferry
