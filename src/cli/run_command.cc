#include <sys/xattr.h>

#include <cstdlib>

#include "base/vm_spec.h"
#include "cli/commands.h"
#include "vmm/boot_guard/departure_record.h"
#include "vmm/boot_guard/question.h"
#include "vmm/fence/fence.h"
#include "vmm/qemu/launch/launch.h"
#include "vmm/qemu/launch/named_files.h"
#include "vmm/qemu/launch/teller.h"

namespace pageferry::cli {
namespace {

// The adapter has the last word, but only once QEMU has opened the images.
bool has_fence_missed_last_run(const vmm::Boot& boot, std::span<const std::string> command) {
  const Result<fence::Move> move = vmm::departure_record::move_of(boot.socket, boot.vm);
  if (!move) return true;
  if (move->id == 0) return false;
  std::vector<std::string> images = qemu::files_named_in(command);
  std::erase_if(images, [](const std::string& path) {
    return ::getxattr(path.c_str(), fence::MarkFile::kAttribute, nullptr, 0) < 0;
  });
  fence::Fence fence(boot.vm, 0, fence::Fence::ImageLocks::kTheVmms, fence::find_directory());
  fence.set_disks(images);
  return fence.check() && fence.has_missed_last_run(*move);  // Or else it refuses the boot itself.
}

}  // namespace

Exit run(const Options& options) {
  // The agent's launcher sets this, so one script can both start a VM and receive it.
  bool incoming = options.incoming || std::getenv("PAGEFERRY_REGIONS") != nullptr;
  if (!options.from.empty()) ::setenv("PAGEFERRY_SOURCE", options.from.c_str(), 1);
  PF_TRY(validate_vm_name(options.target));
  // QEMU may "repair" the image of a VM that runs elsewhere as soon as it opens it.
  if (!incoming) {
    vmm::Boot boot{qemu::usual_vmm_socket(), options.target, vmm::kNoVmmYet};
    boot.is_unfenced = has_fence_missed_last_run(boot, options.command);
    Result<> may = vmm::ask_whether_it_may_boot(boot);
    if (!may) return give_up(ExitCode::kRefused, "{}", may.error().message);
  }
  PF_TRY(qemu::exec_qemu(options.command, options.target, incoming, qemu::own_adapter()));
  return ExitCode::kOk;
}

}  // namespace pageferry::cli
