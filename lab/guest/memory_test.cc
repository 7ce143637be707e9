#include "guest/memory.h"

#include <gtest/gtest.h>

#include "base/limits.h"
#include "guest/machine.h"
#include "guest/testing.h"

namespace pageferry::guest {
namespace {

// Small pages stand in for the huge ones, so that any machine can run this.
Memory with_ballast(uint64_t bytes, uint64_t page_bytes, uint64_t ballast_bytes) {
  RegionShape shape{bytes, page_bytes};
  return Memory::create({&shape, 1}, {.backing = Backing::kShmem, .ballast_bytes = ballast_bytes})
      .value();
}

TEST(Ballast, LiesEvenlyAmongMemoryAndTakesLittle) {
  for (auto [bytes, page_bytes] : {RegionShape{16 * kGiB, 2 * kMiB}, {8 * kGiB, kGiB}}) {
    Memory memory = with_ballast(bytes, page_bytes, 768 * kGiB - bytes);
    EXPECT_LE(memory.parts().size(), kMaxRegions);
    EXPECT_LE(memory.ballast().size(), 8 * kGiB);
    std::array<uint64_t, 2> seen{};
    for (const Memory::Part& part : memory.parts()) {
      EXPECT_TRUE(part.bytes > 0 && part.bytes % page_bytes == 0);
      EXPECT_EQ(part.offset, seen.at(part.region));
      seen.at(part.region) += part.bytes;
      EXPECT_NEAR(1.0 * seen[0] / bytes, 1.0 * seen[1] / memory.ballast_bytes(), 0.14);
    }
    EXPECT_EQ(seen, (std::array{bytes, 768 * kGiB - bytes}));
  }
}

TEST(Ballast, AWriteIsLoggedInTheSliceThatHasIt) {
  Memory memory = with_ballast(4 * kMiB, 2 * kMiB, 4 * kMiB);
  DirtyLog log(memory, true, 0s, /*starts_empty=*/true);
  log.start();
  log.note_write(2 * kMiB + 4 * kKiB, 1);
  std::vector<uint64_t> first_words;
  for (size_t part = 0; part < memory.parts().size(); ++part) {
    ASSERT_TRUE(log.collect(part, 0, 256 * kKiB, &first_words.emplace_back()));
  }
  EXPECT_EQ(first_words, (std::vector<uint64_t>{0, 0, 0b10, 0}));
}

TEST(Ballast, MemoryIsNotIdenticalUnlessItIsStillZeros) {
  Workload vm = parse_workload(R"({"memory":"4MiB","page_size":"2MiB"})", "", 1).value();
  Machine machine(vm, with_ballast(4 * kMiB, 2 * kMiB, kGiB), Truth::open("", vm).value(),
                  always_here);
  machine.boot();
  EXPECT_EQ(machine.verify(true).value()["identical"], true);
  const Memory::Part& last = machine.memory().parts().back();
  last.address[last.bytes - 1] = std::byte{1};
  EXPECT_EQ(machine.verify(true).value()["identical"], false);
}

}  // namespace
}  // namespace pageferry::guest
