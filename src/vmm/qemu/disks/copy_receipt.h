#pragma once

#include <cstdint>

#include "os/fd.h"

// A copy that a mirror has made has another layout and time than its source, so only the QEMU that
// took the mirror knows it for one. That QEMU leaves a receipt in an attribute of the file, for one
// that loads the same saved state later. `state` is the digest of that state.
namespace pageferry::qemu {

// A device, or a file system without attributes, gets none.
void leave_receipt(const Fd& image, uint64_t state);
// Whether the image has one for that state, and has not been written since.
bool has_receipt(const Fd& image, uint64_t state);

}  // namespace pageferry::qemu
