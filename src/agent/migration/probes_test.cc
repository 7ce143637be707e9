#include "agent/migration/probes.h"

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

}  // namespace
}  // namespace pageferry
