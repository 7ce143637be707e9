#include "agent/boots.h"

#include <algorithm>

#include "agent/dry_run/inquiry.h"
#include "vmm/move_notice.h"

namespace pageferry {

Result<> Boots::admit(const Vm& vm) {
  const std::filesystem::path& socket = host_.config.local.vmm_socket;
  // A VMM that holds no lock yet has not started its VM.
  const vmm::Boot boot{socket, vm->name(), vm->presence_id(),
                       vmm::may_be_present(socket, vm->presence_id())};
  // A move notes where the VM went before it takes its notice down, so we look the other way round.
  PF_TRY(check_notices(boot, roster_.records()));
  PF_TRY(check_has_not_just_left(host_, *vm));
  PF_TRY(host_.vms.admit(vm, v1::Vm::STATE_RUNNING));
  take_down_void_notices(boot);
  return {};
}

// Between two keepers, only this agent holds the copy.
Result<> Boots::check_notices(const vmm::Boot& boot, std::span<const Record> under_way) const {
  return vmm::check_may_boot(boot, [&](const std::string& move) {
    return std::ranges::any_of(under_way, [&](const Record& record) {
      return record.role == Role::kSource && record.paused != kNever &&
             to_string(record.id) == move;
    });
  });
}

// They stood only so that no boot would go unseen, and the history gets to know of this one.
void Boots::take_down_void_notices(const vmm::Boot& boot) {
  auto notices = vmm::move_notice::of_vm(boot.socket, boot.vm);
  if (!notices) return;
  for (const vmm::move_notice::Notice& notice : *notices) {
    if (!vmm::may_be_present(boot.socket, notice.holder))
      vmm::move_notice::take_down(boot.socket, notice.move);
  }
}

}  // namespace pageferry
