#include "memory/pagemap.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

namespace pageferry {
namespace {

using namespace linux_abi;

constexpr size_t kRunsPerScan = 512;

}  // namespace

Result<Fd> open_own_pagemap() {
  Fd pagemap(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  if (!pagemap) return fail_errno("opening /proc/self/pagemap (needs CONFIG_PROC_PAGE_MONITOR)");
  return pagemap;
}

Result<> scan_pagemap(const Fd& pagemap, const VmmLayout& layout, Extent pages, ScanRequest request,
                      const std::function<void(Extent)>& report) {
  const uint64_t start = layout.address_of(pages);
  const uint64_t page_bytes = layout.shapes()[pages.region].page_bytes;
  std::array<PageRun, kRunsPerScan> runs{};
  request.start = start;
  request.end = start + pages.bytes;
  request.vec = reinterpret_cast<uintptr_t>(runs.data());
  request.vec_len = runs.size();
  // The kernel joins neighbours whose returned categories are equal, and this one always is.
  request.return_mask = kPageIsTracked;

  while (request.start < request.end) {
    int count = ::ioctl(pagemap.get(), kPagemapScan, &request);
    if (count < 0 && errno == EPERM) return fail("scanning for writes: tracking is not on");
    if (count < 0) return fail_errno("scanning for writes");

    uint64_t reached = request.walk_end;
    for (const PageRun& run : std::span(runs).first(count)) {
      if ((run.start | run.end) % page_bytes != 0) {
        return fail("scanning for writes: region {} is not mapped as the VMM said", pages.region);
      }
      report({pages.region, pages.offset + (run.start - start), run.end - run.start});
      reached = std::max(reached, run.end);  // `walk_end` can lag behind what was returned.
    }
    if (reached <= request.start) return fail("scanning for writes: the VMM's memory is gone");
    request.start = reached;
  }
  return {};
}

}  // namespace pageferry
