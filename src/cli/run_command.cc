#include <cstdlib>

#include "cli/commands.h"
#include "vmm/qemu/launch.h"

namespace pageferry::cli {

Exit run(const Options& options) {
  // The agent's launcher sets this, so one script can both start a VM and receive it.
  bool incoming = options.incoming || std::getenv("PAGEFERRY_REGIONS") != nullptr;
  if (!options.from.empty()) ::setenv("PAGEFERRY_SOURCE", options.from.c_str(), 1);
  PF_TRY(qemu::exec_qemu(options.command, options.target, incoming, qemu::own_adapter()));
  return ExitCode::kOk;
}

}  // namespace pageferry::cli
