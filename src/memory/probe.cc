#include "memory/probe.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/utsname.h>

#include "base/limits.h"
#include "memory/pagemap.h"
#include "memory/write_tracker.h"

namespace pageferry {
namespace {

Result<> track_a_write(volatile char* page) {
  VmmLayout layout;
  layout.add(reinterpret_cast<uintptr_t>(page), {kBlockBytes, kBlockBytes});
  Userfaultfd userfaultfd = PF_TRY(Userfaultfd::create());
  Fd copy(::fcntl(userfaultfd.fd(), F_DUPFD_CLOEXEC, 0));
  Fd pagemap = PF_TRY(open_own_pagemap());
  WriteTracker tracker = PF_TRY(WriteTracker::open(copy, pagemap, layout));

  bool clean_before = false;
  bool clean_after = false;
  *page = 1;
  PF_TRY(tracker.start());
  PF_TRY(tracker.protect(layout.whole(0), [](Extent) {}));
  PF_TRY(tracker.unwritten(layout.whole(0), [&](Extent) { clean_before = true; }));
  *page = 2;
  PF_TRY(tracker.unwritten(layout.whole(0), [&](Extent) { clean_after = true; }));
  if (clean_before && !clean_after) return {};
  return fail("Linux {} does not track writes correctly: use another kernel", kernel_release());
}

}  // namespace

std::string kernel_release() {
  utsname names{};
  ::uname(&names);
  return names.release;
}

Result<> probe_pagemap_scan() {
  Fd pagemap = PF_TRY(open_own_pagemap());
  linux_abi::ScanRequest nothing;
  if (::ioctl(pagemap.get(), linux_abi::kPagemapScan, &nothing) == 0) return {};
  return fail("Linux {} lacks PAGEMAP_SCAN: upgrade to Linux 6.7 or later", kernel_release());
}

Result<> probe_write_tracking() {
  void* page =
      ::mmap(nullptr, kBlockBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return fail_errno("mapping a page to probe with");
  Result<> tracked = track_a_write(static_cast<char*>(page));
  ::munmap(page, kBlockBytes);
  return tracked;
}

}  // namespace pageferry
