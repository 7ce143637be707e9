#include "agent/boot_guard/boots.h"

#include <algorithm>

#include "agent/boot_guard/departure_by_qemu.h"
#include "agent/boot_guard/whereabouts.h"
#include "vmm/boot_guard/move_notice.h"

namespace pageferry {

using vmm::Departure;

Result<> Boots::admit(const Vm& vm) {
  const std::filesystem::path& socket = host_.config.local.vmm_socket;
  // A VMM takes its lock after its first call, and before it starts the VM.
  const bool may_have_begun = vmm::may_be_present(socket, vm->presence_id());
  const vmm::Boot boot{socket, vm->name(), vm->presence_id(), may_have_begun};
  const std::optional<Departure> seen = PF_TRY(look(boot, vm->pid()));
  // The VM may have come and gone while another host was asked.
  PF_TRY(host_.vms.admit(vm, v1::Vm::STATE_RUNNING, [&] {
    return boot.may_have_begun ? Result<>() : host_.departures.forget_unless_changed(boot.vm, seen);
  }));
  take_down_void_notices(boot);
  return {};
}

Result<> Boots::admit_managed(const Vm& vm) {
  PF_TRY(host_.vms.admit(vm, v1::Vm::STATE_RUNNING));
  host_.departures.note_unseen_return(vm->name(), vm->ticket());
  return {};
}

Result<> Boots::check(const vmm::MayBoot& question, pid_t caller) {
  if (question.ticket != Ticket{}) return check_managed(question);
  PF_TRY(look({.socket = host_.config.local.vmm_socket,
               .vm = question.name,
               .vmm = vmm::kNoVmmYet,
               .is_unfenced = question.is_unfenced},
              caller));
  return host_.vms.check_has_no_twin(question.name);
}

bool Boots::needs_denial(const vmm::MayBoot& question) const {
  if (question.is_unfenced &&
      !host_.departures.find_unheard({question.name, question.ticket.value}).is_absent())
    return true;
  const Lookup<Departures::Filed> left = host_.departures.find(question.name, question.ticket);
  if (!left.is_found()) return left.is_unknown();
  Departure departure = left->departure;
  if (question.is_unfenced) departure.note_no_fence();
  return departure.needs_denial();
}

// Only libvirt can tell whether a name that looks like a UUID is the domain's name.
DomainId Boots::identify(const vmm::MayBoot& question) {
  DomainId domain{question.name, question.ticket.value};
  if (!is_uuid(question.name)) return domain;
  const Result<std::vector<Domains::Live>> all = domains_.live();
  domain.goes_by_name = all && std::ranges::any_of(*all, [&](const Domains::Live& one) {
                          return one.domain == question.name && one.ticket == question.ticket;
                        });
  return domain;
}

// A manager moves its VMs unseen too, so a refusal does not make the record firm. A QEMU that is
// left to its fence asks again if that cannot tell, and the record stays for it.
Result<> Boots::check_managed(const vmm::MayBoot& question) {
  const DomainId domain = identify(question);
  PF_TRY(departure_by_qemu::record_if_unheard(host_, domain));
  const auto left = PF_TRY(host_.departures.find(domain).known());
  if (!left) return {};
  if (PF_TRY(whereabouts::check_departure(host_, left->as_booted(question.is_unfenced),
                                          left->departure)) == boot_rule::Admission::kCleared)
    std::ignore = host_.departures.forget_unless_changed(left->entry, left->departure);
  return {};
}

Result<> Boots::forget_departure(const std::string& vm) {
  PF_TRY(validate_vm_name(vm));
  const std::optional<Departure> seen = PF_TRY(host_.departures.find(vm).known());
  // A move that is open may yet run the VM elsewhere.
  if (seen && is_open(vm, seen->move)) {
    return fail(Error::Kind::kRefused,
                "migration {0} of {1} is still open on this host; let it end, or say `pageferry "
                "abandon {0} --yes` first",
                seen->move, vm);
  }
  PF_TRY(host_.departures.forget_those_aside(vm));
  return host_.departures.forget_unless_changed(vm, seen);
}

// Its VMM or keeper may have yet to attach.
bool Boots::is_open(const std::string& vm, const std::string& move) {
  for (const Record& record : roster_.records()) {
    if (to_string(record.id) == move) return !has_ended(record.stage);
  }
  const std::filesystem::path& socket = host_.config.local.vmm_socket;
  auto notices = vmm::move_notice::of_vm(socket, vm);
  return !notices || std::ranges::any_of(*notices, [&](const vmm::move_notice::Notice& notice) {
    return notice.move == move && !notice.has_ended && vmm::may_be_present(socket, notice.holder);
  });
}

Result<std::optional<Departure>> Boots::look(const vmm::Boot& boot, pid_t caller) {
  PF_TRY(check_notices(boot, roster_.records()));
  if (boot.may_have_begun) return std::nullopt;
  PF_TRY(check_is_not_expected(boot.vm, caller));
  if (boot.is_unfenced) host_.departures.note_no_fence(boot.vm, std::nullopt);
  std::optional<Departure> left = PF_TRY(host_.departures.find(boot.vm).known());
  const auto may_boot = whereabouts::check_departure(host_, boot.for_rule(), left);
  if (!may_boot && left && !left->address.empty()) host_.departures.make_firm(boot.vm);
  PF_TRY(may_boot);
  return left;
}

// The launcher boots the VM by mistake, and what it has started may try again at any later time.
Result<> Boots::check_is_not_expected(const std::string& vm, pid_t caller) {
  Result<> is_free = host_.vms.check_is_not_expected(vm, caller);
  if (!is_free)
    std::ignore = host_.departures.note(vm, {.peer = "another host"}, /*is_picked_up=*/true);
  return is_free;
}

// Between two keepers, only this agent holds the copy. And a source that has not handed the VM over
// resumes it whatever its destination has booted, so that waits for its last word.
Result<> Boots::check_notices(const vmm::Boot& boot, std::span<const Record> under_way) const {
  return vmm::check_may_boot(boot, [&](const std::string& move) {
    std::optional<v1::Migration> past = host_.history->find(move);
    bool is_saved = past && has_ended(*past);
    auto is_undecided = [&](const Record& record) {
      if (to_string(record.id) != move) return false;
      if (record.role == Role::kSource) return record.paused != kNever;
      return record.may_have_told_of_pause() &&
             (!has_ended(record.stage) || (stays_at_source(record.stage) && !is_saved));
    };
    return (past && awaits_last_word(*past)) || std::ranges::any_of(under_way, is_undecided);
  });
}

// Removes the notices whose holder has exited. They only served to detect a boot, and the history
// gets to know of this one.
void Boots::take_down_void_notices(const vmm::Boot& boot) {
  auto notices = vmm::move_notice::of_vm(boot.socket, boot.vm);
  if (!notices) return;
  for (const vmm::move_notice::Notice& notice : *notices) {
    if (!vmm::may_be_present(boot.socket, notice.holder))
      vmm::move_notice::take_down(boot.socket, notice.move);
  }
}

}  // namespace pageferry
