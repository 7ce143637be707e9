#include "agent/migration/probes.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "memory/test_region.h"

namespace pageferry {
namespace {

class ProbesTest : public OnEachPageSize {
 protected:
  Probe first_probe(const GuestMemory& memory) const {
    Layout layout(memory.shapes());
    std::vector<Probe> probes(layout.chunk_limit().value);
    read_probes(memory, layout, {}, probes);
    return probes[0];
  }
};
INSTANTIATE_TEST_SUITE_P(, ProbesTest, OnEachPageSize::sizes());

TEST_P(ProbesTest, AProbeChangesWithItsChunkAndReadsAsZerosOnceMemoryIsGone) {
  GuestMemory memory = region_->map();
  EXPECT_EQ(first_probe(memory), 0);
  EXPECT_TRUE(GetParam() > kBlockBytes || memory.allocated_bytes(0) == 0);

  std::memset(region_->page(0), 1, std::min(region_->bytes(), kChunkBytes));
  EXPECT_NE(first_probe(memory), 0);

  ASSERT_EQ(::ftruncate(region_->fd(), 0), 0);
  EXPECT_EQ(first_probe(memory), 0);
}

// An empty file stands in for a huge page that a balloon has freed, and that the host cannot give.
TEST_P(ProbesTest, AMappingThatBreaksDuringTheProbesChangesNone) {
  GuestMemory memory = region_->map();
  std::memset(region_->page(0), 1, region_->bytes());
  const Probe before = first_probe(memory);

  const Fd empty(::memfd_create("empty", MFD_CLOEXEC));
  void* const start = const_cast<std::byte*>(memory.at(0, 0));
  ASSERT_EQ(::mmap(start, GetParam(), PROT_READ, MAP_SHARED | MAP_FIXED, empty.get(), 0), start);
  EXPECT_EQ(first_probe(memory), before);
}

}  // namespace
}  // namespace pageferry
