#pragma once

#include <string>

#include "base/result.h"

// Finds out what the kernel can do by trying it: versions say little about backports and options.
namespace pageferry {

// As in "6.12.9-amd64".
std::string kernel_release();

// The newest feature that we need. Trying it takes no privilege.
Result<> probe_pagemap_scan();

// Tracks a write to one page of our own, as a VMM and its agent do together. It also fails if this
// user may not create a userfaultfd, which only a VMM has to.
Result<> probe_write_tracking();

}  // namespace pageferry
