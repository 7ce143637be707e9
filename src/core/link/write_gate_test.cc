#include "core/link/write_gate.h"

#include "core/testing.h"

namespace pageferry {
namespace {

constexpr Rate kLink = Rate::gbit(25);
constexpr uint64_t kBound = 512 * kKiB;
constexpr uint64_t kSlice = WriteGate::kSliceBytes;

class WriteGateTest : public testing::Test {
 protected:
  // Writes slices for as long as the gate lets it at this very time. Returns their bytes.
  uint64_t write_at(Instant now) {
    uint64_t bytes = 0;
    for (; bytes < 16 * kBound && gate_.enter(now) == now; bytes += kSlice)
      gate_.leave(kSlice, now);
    return bytes;
  }

  WriteGate gate_{kLink, kBound};
};

TEST_F(WriteGateTest, LanesThatWereAllLateWriteNoMoreThanTheBoundAtOnce) {
  EXPECT_EQ(write_at(kStart), kBound - kSlice);
}

TEST_F(WriteGateTest, LetsBulkThroughAtTheLinksRate) {
  uint64_t bytes = 0;
  for (Instant now = kStart; now < kStart + 100ms; now = gate_.enter(now)) {
    bytes += write_at(now);
  }
  EXPECT_NEAR(bytes, kLink.bytes_in(100ms), kBound);
}

TEST_F(WriteGateTest, ASliceCountsAsQueuedForAsLongAsItsThreadIsHeldUp) {
  ASSERT_EQ(gate_.enter(kStart), kStart);
  Instant later = kStart + 5ms;
  EXPECT_EQ(write_at(later), kBound - 2 * kSlice);
  gate_.leave(kSlice, later);
  EXPECT_EQ(write_at(later), 0);
}

TEST_F(WriteGateTest, BulkBehindFaultsWaitsForThemButIsNotStarved) {
  gate_.note_written(2 * kMiB, kStart);
  EXPECT_EQ(write_at(kStart), kSlice);
  EXPECT_GT(gate_.enter(kStart), kStart + kLink.time_for(2 * kMiB - kBound));
}

}  // namespace
}  // namespace pageferry
