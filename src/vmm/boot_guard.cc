#include "vmm/boot_guard.h"

#include <thread>

#include "os/reboot_notice.h"
#include "os/wait.h"
#include "vmm/departure.h"
#include "vmm/move_notice.h"

namespace pageferry::vmm {
namespace {

using enum Error::Kind;
using move_notice::Notice;

// An agent needs a moment to end a move whose VMM has exited in precopy.
constexpr Duration kEndingTime = 1s;

std::unexpected<Error> refuse_as_handed_over(const std::string& vm, const Notice& notice) {
  return fail(kRefused,
              "{0} has been handed over to another host, so it would run twice; see `pageferry "
              "status {1}`, and if that host is lost, say `pageferry abandon {1}` first",
              vm, notice.move);
}

}  // namespace

// The way out comes first, since a long message is cut short.
std::unexpected<Error> refuse_as_departed(const std::string& vm, std::string_view since) {
  return fail(kRefused,
              "{0} would run twice if it runs elsewhere; make sure that it does not, and say "
              "`pageferry abandon {0} --not-running-elsewhere` here: it {1}",
              vm, since);
}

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

Result<> look_before_calling(const Boot& boot) {
  for (Instant deadline = now() + kEndingTime;; std::this_thread::sleep_for(2ms)) {
    Result<> may_boot = check_own_boot(boot, /*was_admitted=*/true);
    if (may_boot || may_boot.error().kind != kPending || now() >= deadline) return may_boot;
  }
}

Result<> check_needs_no_agent(const Boot& boot) {
  auto left = PF_TRY(Departure::read(Departure::folder_beside(boot.socket), boot.vm));
  if (left && boot.is_unfenced) left->note_no_fence();
  if (!left || left->ticket != boot.ticket || !left->needs_denial()) return {};
  return fail(kRefused,
              "{} would run twice if {} has it, and no agent is here to ask; start the agent first",
              boot.vm, left->peer);
}

Result<> check_own_boot(const Boot& boot, bool was_admitted) {
  PF_TRY(check_may_boot(boot, [&](const std::string&) { return !was_admitted; }));
  return was_admitted ? Result<>() : check_needs_no_agent(boot);
}

Result<> check_not_handed_over(const std::filesystem::path& socket, const std::string& vm) {
  for (const Notice& notice : PF_TRY(move_notice::of_vm(socket, vm))) {
    if (notice.is_handed_over && may_be_present(socket, notice.holder))
      return refuse_as_handed_over(vm, notice);
  }
  return {};
}

}  // namespace pageferry::vmm
