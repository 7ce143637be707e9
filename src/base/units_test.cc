#include "base/units.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

TEST(Units, ParsesValuesWithUnits) {
  EXPECT_EQ(parse_size("512KiB"), 512 * kKiB);
  EXPECT_EQ(parse_size("1.5 GiB"), 1536 * kMiB);
  EXPECT_EQ(parse_duration("250ms"), 250ms);
  EXPECT_EQ(parse_duration("2min"), 120s);
  EXPECT_EQ(parse_rate("25Gbit"), Rate::gbit(25));
}

TEST(Units, RefusesAnythingElse) {
  for (const char* text : {"", "5", "ms", "5MiB", "5ms ", "-1s", "nans", "infs", "1e30s"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(Units, FormatsToThreeFigures) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1536 * kMiB), "1.50 GiB");
  EXPECT_EQ(format_duration(250ms), "250 ms");
  EXPECT_EQ(format_rate(Rate::gbit(24.94)), "24.9 Gbit/s");
}

TEST(Units, ARateTurnsBytesIntoTimeAndBack) {
  EXPECT_EQ(Rate::gbit(8).time_for(500'000'000), 500ms);
  EXPECT_EQ(Rate::gbit(8).bytes_in(500ms), 500'000'000);
}

}  // namespace
}  // namespace pageferry
