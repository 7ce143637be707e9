#include <cstdlib>

#include "base/vm_spec.h"
#include "cli/commands.h"
#include "vmm/boot_question.h"
#include "vmm/qemu/launch.h"
#include "vmm/qemu/teller.h"

namespace pageferry::cli {

Exit run(const Options& options) {
  // The agent's launcher sets this, so one script can both start a VM and receive it.
  bool incoming = options.incoming || std::getenv("PAGEFERRY_REGIONS") != nullptr;
  if (!options.from.empty()) ::setenv("PAGEFERRY_SOURCE", options.from.c_str(), 1);
  PF_TRY(validate_vm_name(options.target));
  // QEMU may "repair" the image of a VM that runs elsewhere as soon as it opens it.
  if (!incoming) {
    Result<> may =
        vmm::ask_whether_it_may_boot({qemu::usual_vmm_socket(), options.target, vmm::kNoVmmYet});
    if (!may) return give_up(ExitCode::kRefused, "{}", may.error().message);
  }
  PF_TRY(qemu::exec_qemu(options.command, options.target, incoming, qemu::own_adapter()));
  return ExitCode::kOk;
}

}  // namespace pageferry::cli
