#include "memory/write_tracker.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

#include "memory/linux_abi.h"
#include "os/descriptor.h"

namespace pageferry {
namespace {

using namespace linux_abi;

constexpr size_t kRunsPerScan = 512;

bool is_pagemap(const Fd& fd) {
  struct statfs system{};
  return kernel_name(fd).ends_with("/pagemap") && ::fstatfs(fd.get(), &system) == 0 &&
         system.f_type == PROC_SUPER_MAGIC;
}

// Reports the runs of `pages` that match the request's categories.
Result<> scan(const Fd& pagemap, const VmmLayout& layout, Extent pages, ScanRequest request,
              const WriteTracker::Report& report) {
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

}  // namespace

Result<WriteTracker> WriteTracker::open(const Fd& userfaultfd, const Fd& pagemap,
                                        VmmLayout layout) {
  if (!is_pagemap(pagemap)) return fail(Error::Kind::kInvalid, "the descriptor is not a pagemap");
  Userfaultfd adopted = PF_TRY(Userfaultfd::adopt(userfaultfd));
  Fd copy = PF_TRY(duplicate(pagemap.get()));
  return WriteTracker(std::move(adopted), std::move(copy), std::move(layout));
}

Result<> WriteTracker::start() const {
  return userfaultfd_.watch(layout_, Userfaultfd::Watch::kWrites);
}

Result<> WriteTracker::stop() const { return userfaultfd_.unwatch(layout_); }

Result<> WriteTracker::protect(Extent pages, const Report& report) const {
  // An absent page may have been written before it was dropped, which the kernel does not recall.
  return scan(pagemap_, layout_, pages,
              {.flags = kScanProtectMatching | kScanOnlyIfTracked,
               .category_inverted = kPageIsPresent,
               .category_anyof_mask = kPageIsWritten | kPageIsPresent},
              report);
}

Result<> WriteTracker::unwritten(Extent pages, const Report& report) const {
  return scan(pagemap_, layout_, pages,
              {.flags = kScanOnlyIfTracked,
               .category_inverted = kPageIsWritten,
               .category_mask = kPageIsWritten | kPageIsPresent},
              report);
}

}  // namespace pageferry
