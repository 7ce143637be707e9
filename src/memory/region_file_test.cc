#include "memory/region_file.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

#include <random>
#include <thread>

#include "memory/linux_abi.h"
#include "memory/test_region.h"

namespace pageferry {
namespace {

constexpr uint64_t kBlocks = 5000, kSkipped = 3;

// For the calling thread.
void deny_cachestat() {
  sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, linux_abi::kCachestat, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  sock_fprog program{std::size(steps), steps};
  ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

void expect_to_find_data(unsigned runs) {
  auto region = TestRegion::create(kBlockBytes, kSkipped + kBlocks + 1);
  *region->page(0) = *region->page(kSkipped + kBlocks) = 1;
  RegionFile file = region->file();
  file.offset = kSkipped * kBlockBytes;
  file.bytes = kBlocks * kBlockBytes;
  std::vector<bool> data(kBlocks), visited(kBlocks);
  for (std::mt19937 random(runs); runs > 0; --runs) {
    for (uint64_t block = random() % kBlocks; block < kBlocks && random() % 9 != 0; ++block) {
      data[block] = true;
      *region->page(kSkipped + block) = 1;
    }
  }

  for_each_data(file, kMiB, [&](uint64_t offset, uint64_t bytes) {
    EXPECT_LE(bytes, kMiB);
    std::fill_n(visited.begin() + static_cast<int>(offset / kBlockBytes), bytes / kBlockBytes,
                true);
    return true;
  });
  EXPECT_EQ(visited, data);
  for (uint64_t grain : {uint64_t{1}, kChunkBlocks}) {
    for (uint64_t from = 0; from < kBlocks; from += kChunkBlocks) {
      uint64_t limit = std::min(from + 21 * kChunkBlocks, kBlocks), first = from;
      while (first < limit && !data[first]) ++first;
      EXPECT_EQ(next_data(file, from * kBlockBytes, limit * kBlockBytes, grain * kBlockBytes),
                (first == limit ? limit : first / grain * grain) * kBlockBytes);
    }
  }

  ASSERT_EQ(::ftruncate(file.fd.get(), 0), 0);
  EXPECT_EQ(next_data(file, 0, file.bytes, kChunkBytes), 0);
  EXPECT_TRUE(may_hold_data(file, 0, kBlockBytes));
}

TEST(RegionFile, TellsDataFromHolesWithCachestatAndWithout) {
  std::jthread([] {
    for (unsigned runs : {0, 1, 5, 50, 2000}) expect_to_find_data(runs);
    deny_cachestat();
    for (unsigned runs : {0, 1, 5, 50, 2000}) expect_to_find_data(runs);
  });
}

}  // namespace
}  // namespace pageferry
