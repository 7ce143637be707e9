#include "memory/write_tracker.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "memory/pagemap.h"
#include "os/descriptor.h"

namespace pageferry {
namespace {

using namespace linux_abi;

bool is_pagemap(const Fd& fd) {
  struct statfs system{};
  return kernel_name(fd).ends_with("/pagemap") && ::fstatfs(fd.get(), &system) == 0 &&
         system.f_type == PROC_SUPER_MAGIC;
}

}  // namespace

Result<WriteTracker> WriteTracker::open(const Fd& userfaultfd, const Fd& pagemap,
                                        VmmLayout layout) {
  if (!is_pagemap(pagemap)) return fail(Error::Kind::kInvalid, "the descriptor is not a pagemap");
  Userfaultfd adopted = PF_TRY(Userfaultfd::adopt(userfaultfd));
  Fd copy = PF_TRY(duplicate(pagemap.get()));
  return WriteTracker(std::move(adopted), std::move(copy), std::move(layout));
}

// A pagemap is empty once its address space has gone. Until then it refuses to read part of an
// entry.
bool WriteTracker::has_vmm_died() const {
  char part = 0;
  return ::pread(pagemap_.get(), &part, 1, 0) == 0;
}

void WriteTracker::note_shutdown(const Fd& pagemap, bool is_shut_down) {
  ::fcntl(pagemap.get(), F_SETFL, is_shut_down ? O_APPEND : 0);
}

bool WriteTracker::is_vm_shut_down() const {
  int flags = ::fcntl(pagemap_.get(), F_GETFL);
  return flags >= 0 && (flags & O_APPEND) != 0;
}

Result<> WriteTracker::start() const {
  return userfaultfd_.watch(layout_, Userfaultfd::Watch::kWrites);
}

Result<> WriteTracker::stop() const { return userfaultfd_.unwatch_writes(layout_); }

Result<> WriteTracker::protect(Extent pages, const Report& report) const {
  // An absent page may have been written before it was dropped, which the kernel does not recall.
  return scan_pagemap(pagemap_, layout_, pages,
                      {.flags = kScanProtectMatching | kScanOnlyIfTracked,
                       .category_inverted = kPageIsPresent,
                       .category_anyof_mask = kPageIsWritten | kPageIsPresent},
                      report);
}

Result<> WriteTracker::unwritten(Extent pages, const Report& report) const {
  return scan_pagemap(pagemap_, layout_, pages,
                      {.flags = kScanOnlyIfTracked,
                       .category_inverted = kPageIsWritten,
                       .category_mask = kPageIsWritten | kPageIsPresent},
                      report);
}

}  // namespace pageferry
