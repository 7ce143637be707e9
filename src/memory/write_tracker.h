#pragma once

#include <array>
#include <functional>

#include "memory/layout.h"
#include "memory/userfaultfd.h"

namespace pageferry {

// The source's view of which pages a running VM has written, kept by the kernel in the VMM's page
// tables. It misses changes that do not go through the VMM's mapping: see docs/vmm.md. Extents are
// runs of whole pages, and are reported in rising order. All methods are thread-safe.
class WriteTracker {
 public:
  using Report = std::function<void(Extent)>;

  // Copies the descriptors, after checking that they are what they claim to be.
  static Result<WriteTracker> open(const Fd& userfaultfd, const Fd& pagemap, VmmLayout layout);

  // The two that open() took.
  std::array<int, 2> descriptors() const { return {userfaultfd_.fd(), pagemap_.get()}; }

  // Whether the VMM's address space has gone. A dying process loses that first, and counts as
  // exited only once all its memory is unmapped. This waits for no lock of the VMM's.
  bool has_vmm_died() const;
  // A VMM notes a shutdown by O_APPEND on its pagemap, where that flag does nothing else. It thus
  // needs neither a ledger nor an agent that listens, and outlives the VMM.
  static void note_shutdown(const Fd& pagemap, bool is_shut_down);
  bool is_vm_shut_down() const;

  // Both are idempotent, and neither may be used on a VM that is still arriving, whose trapping
  // they would end. start() protects nothing by itself, and keeps the protection that a dead agent
  // left.
  Result<> start() const;
  Result<> stop() const;

  // Reports the pages that were never protected, were written since, or are not present, and
  // protects each in the same atomic step. Read a page only after it has been reported.
  Result<> protect(Extent pages, const Report& report) const;

  // The last scan. Reports only pages that are present, protected and unwritten, and changes
  // nothing. A VMM that is dead or not being tracked yields nothing, or an error. It takes a page
  // that was punched out and then read for unwritten, so ask a HoleDetector too.
  Result<> unwritten(Extent pages, const Report& report) const;

 private:
  WriteTracker(Userfaultfd userfaultfd, Fd pagemap, VmmLayout layout)
      : userfaultfd_(std::move(userfaultfd)),
        pagemap_(std::move(pagemap)),
        layout_(std::move(layout)) {}

  Userfaultfd userfaultfd_;
  Fd pagemap_;
  VmmLayout layout_;
};

}  // namespace pageferry
