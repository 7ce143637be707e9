#pragma once

#include <string>
#include <vector>

#include "agent/config/config.h"

namespace pageferry {

// A VMM keeps the path that it was started with. This notes `local.vmm_socket` for later agents,
// and returns the other paths that earlier ones have served. Call it once both sockets are open.
std::vector<std::string> note_vmm_socket(const Config& config);

}  // namespace pageferry
