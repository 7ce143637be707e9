#pragma once

#include <filesystem>

#include "base/result.h"

namespace pageferry::cli {

// Restarts libvirtd or virtqemud, if one runs. `run_dir` has the status files of its domains.
// The daemon gives its migrations up when it restarts, so this refuses while there is one.
Result<> restart_libvirtd(const std::filesystem::path& run_dir);

}  // namespace pageferry::cli
