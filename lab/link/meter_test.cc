#include "link/meter.h"

#include <gtest/gtest.h>

namespace pageferry::link {
namespace {

Window between(Duration from, Duration to) { return {Instant(from), Instant(to)}; }

TEST(MeterTest, WindowsCountAsTheirUnion) {
  Meter meter;
  meter.record_sent(between(1ms, 3ms), 2000);
  meter.record_sent(between(10ms, 11ms), 1000);
  Meter::Summary summary =
      meter.summarise({between(9ms, 13ms), between(2050us, 4ms), between(2500us, 6050us)});
  EXPECT_EQ(summary.bytes, 1950);
  EXPECT_DOUBLE_EQ(summary.busy_share, 1.95 / 8);
  EXPECT_EQ(meter.total_bytes(), 3000);
  EXPECT_EQ(meter.summarise({}).busy_share, 0);
}

TEST(MeterTest, PercentilesAreOfTheSamplesInTheWindows) {
  Meter meter;
  for (uint64_t i = 1; i <= 300; ++i) meter.record_bulk_ahead(Instant(i * 1ms), i);
  Meter::Summary summary = meter.summarise({between(1ms, 201ms)});
  EXPECT_EQ(summary.bulk_ahead_samples, 200);
  EXPECT_EQ(summary.bulk_ahead_p99, 198);
  EXPECT_EQ(summary.bulk_ahead_max, 200);
}

TEST(MeterTest, TheSeriesHasARowForEachMillisecondInUse) {
  Meter meter;
  meter.record_queue(Instant(5900us), 70);
  meter.record_bulk_ahead(Instant(5900us), 60);
  meter.record_sent(between(1ms, 2ms), 10);
  meter.record_sent(between(5ms, 6ms), 500);
  meter.record_sent(between(8ms, 9ms), 800);
  std::vector<Meter::Row> rows = meter.series({between(3ms, 20ms)});
  ASSERT_EQ(rows.size(), 2);
  EXPECT_EQ(rows[0].start, Instant(5ms));
  EXPECT_EQ(rows[0].bytes, 500);
  EXPECT_EQ(rows[0].queue_max, 70);
  EXPECT_EQ(rows[0].bulk_ahead_max, 60);
  EXPECT_EQ(rows[1].bytes, 800);
}

}  // namespace
}  // namespace pageferry::link
