#include "vmm/boot_guard.h"

#include "os/reboot_notice.h"
#include "vmm/move_notice.h"

namespace pageferry::vmm {
namespace {

using enum Error::Kind;
using move_notice::Notice;

std::unexpected<Error> refuse_as_handed_over(const std::string& vm, const Notice& notice) {
  return fail(kRefused,
              "{0} has been handed over to another host, so it would run twice; see `pageferry "
              "status {1}`, and if that host is lost, say `pageferry abandon {1}` first",
              vm, notice.move);
}

}  // namespace

std::unexpected<Error> refuse_as_twin(const std::string& vm, pid_t first) {
  return fail(
      kRefused,
      "process {} has already attached a VM named {}, which would run twice; choose another name",
      first, vm);
}

Result<> check_may_boot(const Boot& boot, const CountsWithoutHolder& counts) {
  if (!boot.may_have_begun) PF_TRY(reboot_notice::check_none(boot.socket));
  for (const Notice& notice : PF_TRY(move_notice::of_vm(boot.socket, boot.vm))) {
    if (notice.holder == boot.vmm) continue;
    bool has_holder = may_be_present(boot.socket, notice.holder);
    if (notice.has_ended && has_holder && notice.vmm_lives())
      return refuse_as_twin(boot.vm, notice.vmm);
    if (notice.has_ended || (!has_holder && !counts(notice.move))) continue;
    if (has_holder && notice.vmm_lives()) {
      return fail(kRefused,
                  "process {} still holds {} for migration {}, so it would run twice; see that it "
                  "and the agent run, which carry that on",
                  notice.vmm, boot.vm, notice.move);
    }
    if (notice.is_handed_over) return refuse_as_handed_over(boot.vm, notice);
    if (boot.may_have_begun) continue;
    return fail(kPending,
                "migration {1} of {0} is still open on this host, so it would run twice or lose "
                "its memory; see `pageferry status {1}`, which needs the agent, and to give that "
                "copy up, say `pageferry abandon {1}` first",
                boot.vm, notice.move);
  }
  return {};
}

Result<> check_not_handed_over(const std::filesystem::path& socket, const std::string& vm) {
  for (const Notice& notice : PF_TRY(move_notice::of_vm(socket, vm))) {
    if (notice.is_handed_over && may_be_present(socket, notice.holder))
      return refuse_as_handed_over(vm, notice);
  }
  return {};
}

}  // namespace pageferry::vmm
