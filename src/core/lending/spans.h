#pragma once

#include <vector>

#include "base/layout.h"

namespace pageferry {

// Neighbouring huge pages that are lent from, and taken back, as one. Each may become a mapping of
// its own in the VMM, and the kernel allows only so many. In all but the largest VMs it is one
// page.
struct Span {
  PageRange pages;
  ChunkRange chunks;
  size_t region = 0;
};

// The least power of two that cuts a VM's huge pages into no more than `most` spans, or failing
// that, into one for each region.
uint64_t span_bytes_for(const Layout& layout, uint64_t most);

// In order. Regions of small pages have none.
std::vector<Span> cut_into_spans(const Layout& layout, uint64_t span_bytes);

}  // namespace pageferry
