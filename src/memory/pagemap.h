#pragma once

#include <functional>

#include "memory/layout.h"
#include "memory/linux_abi.h"
#include "os/fd.h"

namespace pageferry {

// Only root may do this once the process has turned its core dumps off.
Result<Fd> open_own_pagemap();

// Reports the runs of `pages` that match the request's categories, in rising order. `layout` says
// where they lie in the address space of `pagemap`.
Result<> scan_pagemap(const Fd& pagemap, const VmmLayout& layout, Extent pages,
                      linux_abi::ScanRequest request, const std::function<void(Extent)>& report);

}  // namespace pageferry
