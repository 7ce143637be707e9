#pragma once

#include <span>

#include "memory/layout.h"
#include "memory/region_file.h"
#include "memory/userfaultfd.h"

namespace pageferry {

// The destination's hold on an arriving VM: which pages it waits for, and letting it have them.
// All methods are thread-safe.
class FaultQueue {
 public:
  // Copies the descriptor, after checking that it is a userfaultfd that is safe to read.
  static Result<FaultQueue> open(const Fd& userfaultfd, VmmLayout layout);
  // Makes a new userfaultfd, for the calling process's memory.
  static Result<FaultQueue> create(VmmLayout layout);

  const VmmLayout& layout() const { return layout_; }

  // Makes every touch of these whole pages wait until its page is placed.
  Result<> trap(Extent pages) const {
    return userfaultfd_.watch(layout_, pages, Userfaultfd::Watch::kAbsentPages);
  }

  // Polls as readable while there are faults to read.
  int fd() const { return userfaultfd_.fd(); }

  // Takes waiting faults off the queue, up to 64 at a time, and returns how many; it never blocks.
  // Each waiting thread gives one fault, at the start of the page that it lacks, and is not
  // reported again until it is woken. Faults outside the regions are dropped.
  Result<size_t> read(std::span<Fault> faults) const;

  // Maps a run of whole pages of `file` into the VMM as they stand. Pages that are already mapped,
  // or released, are left alone. So are holes among small pages, whose threads then fault again.
  // Returns the bytes newly mapped. If it fails, whoever waits for the pages faults again too.
  Result<uint64_t> place(Extent pages, const RegionFile& file, Wake wake = Wake::kWaiters) const;

  // Gives the VMM a page of zeros if this small page is a hole, and wakes those who wait for it.
  void fill_hole(Extent page) const;

  // Where the VMM has backed a region with small pages, fills those that are absent with a copy of
  // `from`, and wakes those who wait for them. It may fail, and then they go on waiting.
  void lend(Extent blocks, const std::byte* from) const;

  // Makes every waiting thread fault again, which recovers the faults that a dead agent had read.
  void wake_all() const;

  // Stops trapping: the VMM then gets whatever the files hold. Call it only when all memory is
  // here.
  Result<> release() const;
  // The same for a run of whole pages that are here. It splits the VMM's mapping of their region.
  Result<> release(Extent pages) const;

 private:
  FaultQueue(Userfaultfd userfaultfd, VmmLayout layout)
      : userfaultfd_(std::move(userfaultfd)), layout_(std::move(layout)) {}

  Userfaultfd userfaultfd_;
  VmmLayout layout_;
};

}  // namespace pageferry
