#include "agent/dry_run/sampler.h"

#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "base/limits.h"
#include "memory/test_region.h"

namespace pageferry {
namespace {

Result<> sleep(Instant until) {
  std::this_thread::sleep_until(until);
  return {};
}

double mean(const Sample& sample, auto figure) {
  double sum = 0;
  for (const Part& part : sample) sum += std::invoke(figure, part);
  return sum / static_cast<double>(sample.size());
}

using Sampler = OnEachPageSize;
INSTANTIATE_TEST_SUITE_P(, Sampler, OnEachPageSize::sizes());

TEST_P(Sampler, TellsChangedBlocksFromWrittenStretchesAndFromZeros) {
  GuestMemory memory = region_->map();
  // Of the eight pages, four have data. Before each look, one block changes in two of them.
  std::fill_n(region_->page(0), 4 * GetParam(), 1);
  uint64_t counter = 0;
  Sample sample = must(sample_memory(memory, 40ms, [&](Instant until) {
    for (uint64_t page : {1, 2}) *reinterpret_cast<uint64_t*>(region_->page(page)) = ++counter;
    *region_->page(3) = 1;
    return sleep(until);
  }));

  EXPECT_EQ(mean(sample, &Part::zero_share), 0.5);
  EXPECT_EQ(mean(sample, [](const Part& part) { return part.blocks.at(1h); }),
            2.0 * kBlockBytes / static_cast<double>(region_->bytes()));
  EXPECT_EQ(mean(sample, [](const Part& part) { return part.stretches.at(1h); }),
            GetParam() == kBlockBytes ? 0 : 0.25);
  EXPECT_EQ(memory.allocated_bytes(0), 4 * GetParam());
}

TEST(Sampling, TellsRewrittenChunksFromThoseThatAreHalfWritten) {
  std::unique_ptr<TestRegion> region = TestRegion::create(kBlockBytes, 4 * kChunkBlocks);
  GuestMemory memory = region->map();
  uint64_t counter = 0;
  Sample sample = must(sample_memory(memory, 10ms, [&](Instant until) {
    for (uint64_t page = 0; page < kChunkBlocks * 3 / 2; ++page) {
      *reinterpret_cast<uint64_t*>(region->page(page)) = ++counter;
    }
    return sleep(until);
  }));
  EXPECT_EQ(sample.front().chunks.points().back().share, 0.25);
}

TEST(Sampling, CoversAllRegionsOfAHugeVmAndAllocatesNothing) {
  std::vector<RegionFile> files;
  for (uint64_t bytes : {767 * kGiB, kGiB}) {
    Fd fd(::memfd_create("test", MFD_CLOEXEC));
    ASSERT_EQ(::ftruncate(fd.get(), static_cast<off_t>(bytes)), 0);
    files.push_back({std::move(fd), 0, bytes, files.size() * 1024 * kGiB});
  }
  GuestMemory memory = must(GuestMemory::map(files));
  std::fill_n(memory.at(1, 0), 256 * kMiB, std::byte{1});

  Sample sample = must(sample_memory(memory, 10ms, sleep));
  // One block stands for 24 MiB here.
  EXPECT_NEAR((1 - sample.back().zero_share) * 768 * 1024 / static_cast<double>(sample.size()), 256,
              48);
  EXPECT_EQ(sample.front().zero_share, 1);
  EXPECT_EQ(memory.allocated_bytes(0), 0);
}

TEST_P(Sampler, EndsWhenItsRestFails) {
  GuestMemory memory = region_->map();
  EXPECT_THAT(sample_memory(memory, 1h, [](Instant) -> Result<> { return fail("enough"); }),
              FailsWith("enough"));
}

}  // namespace
}  // namespace pageferry
