#include "core/link/rate_limit.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

constexpr Rate kCap{500'000};
constexpr uint64_t kLongFrame = kMaxBatchBlocks * kBlockBytes;

TEST(RateLimit, LongFramesKeepToALowCap) {
  RateLimit limit(kCap);
  for (int frame = 0; frame < 10; ++frame) limit.handle_sent(kLongFrame, limit.next_turn());
  EXPECT_EQ(limit.next_turn(), Instant(10 * kCap.time_for(kLongFrame)));
}

TEST(RateLimit, AnUrgentFrameDoesNotForgiveALongOne) {
  RateLimit limit(kCap);
  limit.handle_sent(kLongFrame, Instant());
  limit.handle_sent(kBlockBytes, Instant());
  EXPECT_GE(limit.next_turn(), Instant(kCap.time_for(kLongFrame)));
}

TEST(RateLimit, AStormOfFaultsHoldsBulkUpOnlyBriefly) {
  RateLimit limit(kCap);
  for (int frame = 0; frame < 1000; ++frame) limit.handle_sent(kChunkBytes, Instant());
  EXPECT_LT(limit.next_turn(), Instant(2s));
}

}  // namespace
}  // namespace pageferry
