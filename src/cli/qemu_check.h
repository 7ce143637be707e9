#pragma once

#include <filesystem>

#include "cli/host_checks.h"

namespace pageferry::cli {

// Starts `qemu` with the adapter and an empty machine, to see whether its VMs could move. Call it
// before any thread is started.
Finding check_qemu(const std::filesystem::path& qemu, const std::filesystem::path& adapter);

}  // namespace pageferry::cli
