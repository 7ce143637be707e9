#include "vmm/boot_guard/own_host.h"

#include "os/poll_until.h"
#include "os/reboot_notice.h"
#include "os/wait.h"
#include "vmm/boot_guard/move_notice.h"
#include "vmm/boot_guard/unheard_departure.h"

namespace pageferry::vmm {
namespace {

// An agent needs a moment to end a move whose VMM has exited in precopy.
constexpr Duration kEndingTime = 1s;

Result<std::vector<boot_rule::Notice>> read_notices(const std::filesystem::path& socket,
                                                    const std::string& vm,
                                                    const CountsWithoutHolder& counts) {
  std::vector<boot_rule::Notice> notices;
  for (const move_notice::Notice& notice : PF_TRY(move_notice::of_vm(socket, vm))) {
    const bool has_holder = may_be_present(socket, notice.holder);
    notices.push_back({.move = notice.move,
                       .holder = notice.holder,
                       .process = notice.vmm,
                       .is_handed_over = notice.is_handed_over,
                       .has_ended = notice.has_ended,
                       .has_holder = has_holder,
                       .vmm_lives = has_holder && notice.vmm_lives(),
                       .counts_without_holder = !has_holder && counts(notice.move)});
  }
  return notices;
}

}  // namespace

Result<> check_may_boot(const Boot& boot, const CountsWithoutHolder& counts) {
  if (!boot.may_have_begun) PF_TRY(reboot_notice::check_none(boot.socket));
  const std::vector notices = PF_TRY(read_notices(boot.socket, boot.vm, counts));
  return boot_rule::check_notices(boot.for_rule(), notices);
}

Result<> look_before_calling(const Boot& boot) {
  return retry_while_pending(now() + kEndingTime, 2ms,
                             [&] { return check_own_boot(boot, /*was_admitted=*/true); });
}

Lookup<departure_record::Filed> find_departure(const Boot& boot) {
  const std::filesystem::path folder = departure_record::folder_beside(boot.socket);
  const DomainId domain{boot.vm, boot.ticket.value, boot.goes_by_name};
  const Lookup<UnheardDeparture> note = UnheardDeparture::find(folder, domain);
  if (note.is_found()) {
    departure_record::Filed filed{note->vm, note->departure};
    filed.departure.peer = "another host";
    return filed;
  }
  Lookup<departure_record::Filed> filed = departure_record::find(folder, domain);
  if (note.is_unknown() && !filed.is_unknown()) return std::unexpected(note.doubt());
  return filed;
}

Result<> check_needs_no_agent(const Boot& boot) {
  const std::optional<departure_record::Filed> left = PF_TRY(find_departure(boot).known());
  if (left)
    PF_TRY(boot_rule::check_departure(left->as_booted(boot.is_unfenced), left->departure, nullptr));
  return {};
}

Result<> check_own_boot(const Boot& boot, bool was_admitted) {
  PF_TRY(check_may_boot(boot, [&](const std::string&) { return !was_admitted; }));
  return was_admitted ? Result<>() : check_needs_no_agent(boot);
}

Result<> check_not_handed_over(const std::filesystem::path& socket, const std::string& vm) {
  const std::vector notices = PF_TRY(read_notices(socket, vm, [](auto&) { return false; }));
  return boot_rule::check_not_handed_over(vm, notices);
}

}  // namespace pageferry::vmm
