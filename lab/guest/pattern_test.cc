#include "guest/pattern.h"

#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <set>

#include "guest/arrivals.h"
#include "guest/testing.h"

namespace pageferry::guest {
namespace {

using testing::ElementsAre;

constexpr int kDraws = 200'000;

struct Heat {
  uint64_t offset;
  int touches;
};

// The records that a group touches, hottest first.
std::vector<Heat> heat(const Workload& workload, size_t group = 0, Duration age = 0s) {
  Pattern pattern(workload, group);
  Walk walk;
  std::map<uint64_t, int> counts;
  for (int i = 0; i < kDraws; ++i) ++counts[pattern.next(walk, age).value()];
  std::vector<Heat> records;
  for (auto [offset, touches] : counts) records.push_back({offset, touches});
  std::ranges::sort(records, std::greater(), &Heat::touches);
  return records;
}

TEST(Pattern, UniformCoversItsRangeEvenly) {
  std::vector records = heat(small_workload(R"({"range":[0.25,0.5],"record":"64KiB"})"));
  ASSERT_EQ(records.size(), 32);
  for (Heat record : records) {
    EXPECT_EQ(record.offset % (64 * kKiB), 0);
    EXPECT_EQ(record.offset / (2 * kMiB), 1);
    EXPECT_NEAR(record.touches, kDraws / 32, kDraws / 32 / 10);
  }
}

TEST(Pattern, ZipfHasTheSkewOfTheta) {
  for (double theta : {0.5, 0.99}) {
    std::vector records =
        heat(small_workload(fmt::format(R"({{"pattern":"zipf","theta":{}}})", theta)));
    double total = 0;
    for (int rank = 1; rank <= 1024; ++rank) total += std::pow(rank, -theta);
    for (int rank : {1, 2, 3, 10, 100}) {
      double expected = kDraws * std::pow(rank, -theta) / total;
      EXPECT_NEAR(records[rank - 1].touches, expected, 4 * std::sqrt(expected)) << rank;
    }
  }
}

TEST(Pattern, ClustersHoldNeighbouringRanksAndAreScattered) {
  std::vector records = heat(small_workload(R"({"pattern":"zipf","cluster":"32KiB"})"));
  std::set<uint64_t> runs;
  for (size_t rank = 0; rank < 12; ++rank) {
    EXPECT_EQ(records[rank].offset, records[rank / 4 * 4].offset + rank % 4 * 8 * kKiB);
    runs.insert(records[rank].offset / (32 * kKiB));
  }
  EXPECT_EQ(runs.size(), 3);
  EXPECT_GT(*runs.rbegin() - *runs.begin(), 10);
}

TEST(Pattern, TheHotSetDiffersByGroupAndMovesOnlyWhenItShifts) {
  Workload workload =
      small_workload(R"({"pattern":"zipf","shift_every_ms":100},{"pattern":"zipf"})");
  auto hottest = [&](size_t group, Duration age) { return heat(workload, group, age)[0].offset; };
  EXPECT_NE(hottest(0, 0ms), hottest(1, 0ms));
  EXPECT_EQ(hottest(0, 0ms), hottest(0, 99ms));
  EXPECT_NE(hottest(0, 0ms), hottest(0, 100ms));
  EXPECT_EQ(hottest(1, 0ms), hottest(1, 1h));
}

TEST(Pattern, SequentialWalksItsOwnSliceAndWraps) {
  Pattern pattern(small_workload(R"({"pattern":"sequential","vcpus":2,"record":"1MiB"})"), 0);
  Walk walk{.member = 1};
  std::vector<uint64_t> records;
  for (int i = 0; i < 6; ++i) records.push_back(pattern.next(walk, 0s).value() / kMiB);
  EXPECT_THAT(records, ElementsAre(4, 5, 6, 7, 4, 5));
}

TEST(Pattern, DistinctTakesEachPageOnceInRandomOrderAndStops) {
  const char* vm = R"({"memory":"200MiB","page_size":"2MiB","groups":[{"pattern":"distinct"}]})";
  Pattern pattern(parse_workload(vm, "", 1).value(), 0);
  std::array<Walk, 3> walks;
  std::vector<uint64_t> pages;
  while (auto offset = pattern.next(walks[pages.size() % 3], 0s)) {
    pages.push_back(*offset / (2 * kMiB));
  }
  EXPECT_FALSE(std::ranges::is_sorted(pages));
  std::ranges::sort(pages);
  ASSERT_EQ(pages.size(), 100);
  for (uint64_t i = 0; i < 100; ++i) EXPECT_EQ(pages[i], i);
}

TEST(Arrivals, BurstsBeginAtOnceAndABusyVcpuMissesThem) {
  Group group{.burst_every = 100ms};
  Instant start(7s);
  Arrivals arrivals(group, 1, start);
  EXPECT_EQ(arrivals.due(), start);
  arrivals.advance(group, start + 1ms);
  EXPECT_EQ(arrivals.due(), start + 100ms);
  arrivals.advance(group, start + 350ms);
  EXPECT_EQ(arrivals.due(), start + 400ms);
}

TEST(Arrivals, PoissonKeepsItsRateHoweverLateTheVcpuIs) {
  Group group{.ops_per_s = 1000};
  Arrivals arrivals(group, 1, Instant());
  int count = 0;
  int long_gaps = 0;
  for (; arrivals.due() < Instant(100s); ++count) {
    Instant last = arrivals.due();
    arrivals.advance(group, Instant(1h));
    long_gaps += arrivals.due() - last > 1ms;
  }
  EXPECT_NEAR(count, 100'000, 1500);
  EXPECT_NEAR(long_gaps, count / std::exp(1), 1000);
}

TEST(Workload, ABadValueIsNamed) {
  for (auto [group, name] : {std::pair(R"({"record":"3KiB"})", "record"),
                             {R"({"theta":1})", "theta"},
                             {R"({"range":[1,0]})", "range"},
                             {R"({"pattern":"spiral"})", "spiral"}}) {
    auto workload = parse_workload(fmt::format(R"({{"groups":[{}]}})", group), "8MiB:4KiB", 1);
    ASSERT_FALSE(workload);
    EXPECT_THAT(workload.error().message, testing::HasSubstr(name));
  }
}

}  // namespace
}  // namespace pageferry::guest
