#include "guest/checker.h"

#include <gmock/gmock.h>

#include <cstring>
#include <set>

#include "guest/board.h"
#include "guest/content.h"
#include "guest/testing.h"

namespace pageferry::guest {
namespace {

constexpr uint64_t kPage = 4 * kKiB;
constexpr uint64_t kVictim = 37 * kPage;

struct FilledBoard : Board {
  explicit FilledBoard(const Workload& vm, Memory::Options options = {})
      : Board(vm, Memory::create(vm.regions, options).value(), Truth::open("", vm).value(),
              always_here) {
    checker.fill();
  }

  std::byte* at(uint64_t offset) const { return memory.for_writing(offset); }
  std::vector<std::byte> page(uint64_t offset) const { return {at(offset), at(offset) + kPage}; }
};

// These damage memory by hand, as a mover would, so that they do not rest on plant().
class DamagedPage : public testing::TestWithParam<const char*> {
 protected:
  void expect_caught() {
    EXPECT_FALSE(board.checker.read(kVictim, kPage));
    EXPECT_TRUE(board.checker.read(kVictim + kPage, kPage));
    EXPECT_THAT(board.checker.verify(),
                testing::AllOf(testing::Ge(1), testing::Le(kPage / board.workload.unit_bytes())));
    EXPECT_FALSE(board.checker.rewrite(kVictim, kPage));
    EXPECT_EQ(board.checker.verify(), 0);
  }

  FilledBoard board{small_workload(fmt::format(R"({{"record":"{}"}})", GetParam()))};
};

TEST_P(DamagedPage, Zeroed) {
  std::memset(board.at(kVictim), 0, kPage);
  expect_caught();
}

TEST_P(DamagedPage, Stale) {
  std::vector old = board.page(kVictim);
  ASSERT_TRUE(board.checker.rewrite(kVictim, board.workload.unit_bytes()));
  std::memcpy(board.at(kVictim), old.data(), kPage);
  expect_caught();
}

TEST_P(DamagedPage, Torn) {
  std::vector old = board.page(kVictim);
  ASSERT_TRUE(board.checker.rewrite(kVictim, kPage));
  std::memcpy(board.at(kVictim + kPage - 8), &old[kPage - 8], 8);
  expect_caught();
}

TEST_P(DamagedPage, Misplaced) {
  std::memcpy(board.at(kVictim), board.at(kVictim + kPage), kPage);
  expect_caught();
}

TEST_P(DamagedPage, FromAnotherVm) {
  Workload workload = board.workload;
  ++workload.seed;
  std::memcpy(board.at(kVictim), FilledBoard(workload).at(kVictim), kPage);
  expect_caught();
}

TEST_P(DamagedPage, Planted) {
  for (Damage damage : {Damage::kZeroed, Damage::kStale, Damage::kTorn, Damage::kMisplaced}) {
    board.checker.plant(damage, kVictim, kPage);
    expect_caught();
  }
}

INSTANTIATE_TEST_SUITE_P(Records, DamagedPage, testing::Values("64B", "8KiB"));

TEST(Content, EveryBitCounts) {
  std::vector<std::byte> bytes(256);
  for (uint64_t key : {0, 77}) {
    write_content(bytes, key);
    ASSERT_TRUE(has_content(bytes, key));
    for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
      bytes[bit / 8] ^= std::byte(1 << bit % 8);
      ASSERT_FALSE(has_content(bytes, key)) << bit;
      bytes[bit / 8] ^= std::byte(1 << bit % 8);
    }
  }
}

TEST(Checker, DataHasNoRepeatsAndNoBias) {
  FilledBoard board(small_workload(""));
  std::span words(reinterpret_cast<const uint64_t*>(board.at(0)), 64 * kKiB);
  EXPECT_EQ(std::set(words.begin(), words.end()).size(), words.size());
  std::array<int, 256> counts{};
  for (std::byte byte : std::as_bytes(words)) ++counts[std::to_integer<int>(byte)];
  for (int count : counts) EXPECT_NEAR(count, 2048, 250);
}

TEST(Checker, ASmallRecordChangesOnlyItself) {
  FilledBoard board(small_workload(R"({"record":"64B"})"));
  std::vector old = board.page(0);
  ASSERT_TRUE(board.checker.rewrite(0, 64));
  EXPECT_NE(std::memcmp(board.at(0), &old[0], 64), 0);
  EXPECT_EQ(std::memcmp(board.at(64), &old[64], kPage - 64), 0);
}

TEST(Checker, ZeroFractionIsScatteredWholePages) {
  const char* vm = R"({"memory":"64MiB","page_size":"2MiB","zero_fraction":0.25})";
  FilledBoard board(parse_workload(vm, "", 1).value(), {.backing = Backing::kShmem});
  std::vector<uint64_t> zero_pages;
  for (uint64_t page = 0; page < 32; ++page) {
    if (has_content({board.at(page * 2 * kMiB), 2 * kMiB}, 0)) zero_pages.push_back(page);
  }
  ASSERT_EQ(zero_pages.size(), 8);
  EXPECT_GT(zero_pages.back() - zero_pages.front(), 8);
  EXPECT_EQ(board.checker.verify(), 0);
}

TEST(Checker, RecordsMayCrossRegionsAndBeWrittenThroughASecondMapping) {
  FilledBoard board(parse_workload("{}", "12KiB:4KiB,20480:4096", 1).value(),
                    {.untracked_writes = true});
  EXPECT_NE(board.memory.for_reading(0), board.memory.for_writing(0));
  EXPECT_TRUE(board.checker.rewrite(0, 32 * kKiB));
  EXPECT_EQ(board.checker.verify(), 0);
}

TEST(Checker, RacingReadersAndWritersRaiseNoFalseAlarm) {
  FilledBoard board(small_workload(""));
  std::vector<std::jthread> threads;
  for (uint64_t pages : {1, 1, 2, 4}) {
    threads.emplace_back([&, pages] {
      for (int i = 0; i < 20'000; ++i) {
        ASSERT_TRUE(i % 3 ? board.checker.read(0, pages * kPage)
                          : board.checker.rewrite(0, pages * kPage));
      }
    });
  }
}

}  // namespace
}  // namespace pageferry::guest
