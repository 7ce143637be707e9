#pragma once

#include <optional>
#include <stop_token>

#include "agent/host/vm_registry.h"
#include "core/scan.h"
#include "memory/hole_witness.h"

namespace pageferry {

// Marks the chunks of small pages that are holes throughout.
void find_holes(const GuestMemory& memory, const Layout& layout, Findings& found);

// Finds written pages by the kernel's write tracking, which works under any VMM. It sees whole
// pages only, and vouches for none if the VMM has writes that bypass its page tables.
class PageScanner {
 public:
  // Starts tracking. The arguments outlive the scanner. `precopies` is false if no page will have
  // been sent by the last scan.
  static Result<PageScanner> start(const VmmSession& vm, const Layout& layout,
                                   const Fd& own_pagemap, bool precopies);

  // Call this before any page is copied. It takes long on small pages, unless it is stopped.
  void watch_for_punches(const std::stop_token& stop) const;

  // Fills in all but the holes, which it leaves alone: tracking them would take page tables.
  Result<> scan(const Scan& scan, Findings& found) const;

 private:
  PageScanner(const VmmSession& vm, const Layout& layout) : vm_(&vm), layout_(&layout) {}

  Result<> protect(Extent pages, Findings& found) const;
  Result<> vouch(Extent pages, Findings& found) const;

  const VmmSession* vm_;
  const Layout* layout_;
  std::optional<HoleWitness> witness_;  // Only if the last scan can vouch for anything.
};

}  // namespace pageferry
