#pragma once

#include "vmm/qemu/hooks/exports.h"

namespace pageferry::qemu {

// RAM that is no memory backend, such as a video card's, travels with the devices' state, which has
// a limit. This refuses a VM that has written so much of it that the state might not fit. It takes
// no lock, and reads that RAM only if there is more of it than would fit.
Result<> check_private_ram_fits(const Exports& qemu);

}  // namespace pageferry::qemu
