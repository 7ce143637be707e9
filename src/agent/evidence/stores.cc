#include "agent/evidence/stores.h"

#include <algorithm>

#include "agent/migration/attempt_note.h"
#include "agent/migration/notices.h"
#include "core/ownership/attempts.h"
#include "core/ownership/routing.h"
#include "core/ownership/staleness.h"

namespace pageferry {

std::optional<ownership::Move> Stores::saved(MigrationId id) {
  return to_move(host_.history->find(to_string(id)));
}

ownership::Evidence Stores::evidence_on(const ownership::Move& copy) {
  return {.saved = saved(copy.id),
          .boot_is_noted = may_have_been_booted(host_, to_string(copy.id)),
          .vmms = vmms_of(copy.vm),
          .under_way = moves_under_way(copy.vm),
          .history = moves_of(copy.vm, host_.history->of_vm(copy.vm))};
}

ownership::ManagersEvidence Stores::managers_evidence_on(const ownership::Move& copy) {
  if (copy.role != Role::kSource) return {};
  for (const Record& record : roster_.records()) {
    if (record.id != copy.id) continue;
    return {.has_booted_it = authenticator_.was_booted_again(record) != false,
            .runs_another_vm =
                record.is_managed() &&
                host_.namesake_of(copy.vm, record, /*only_booted=*/false) == Namesake::kOther};
  }
  return {};
}

ownership::TakeOverEvidence Stores::evidence_for_take_over(const v1::Migration& copy) {
  const MigrationId id = id_in(copy.id());
  return {.saved = saved(id),
          .boot_is_noted = may_have_been_booted(host_, copy.id()),
          .last_attempt = find_in(roster_.under_way(), copy) != nullptr
                              ? attempt_note::read(host_, id)
                              : std::nullopt,
          .vmms = vmms_of(copy.vm())};
}

ownership::CallEvidence Stores::evidence_on_call(const wire::Hello& hello, std::string_view peer,
                                                 const Migrations& running) {
  const std::string id = to_string(hello.id);
  ownership::CallEvidence evidence;
  for (const auto& migration : running) {
    Record record = migration->record();
    bool is_arriving = record.role == Role::kDestination;
    evidence.under_way.push_back({record, is_arriving ? migration->followed() : AttemptId{}});
  }
  std::optional<v1::Migration> past = host_.history->find(id);
  evidence.saved = to_move(past);
  evidence.is_being_saved = !host_.history->has_amended(id);
  if (is_routine(hello, peer, evidence)) return evidence;

  // This comes before the looks for a boot, so that one of them sees a VMM that attaches meanwhile.
  evidence.vmm_may_have_booted = attendance_.awaits_unheard_vmm(id, past);
  if (evidence.saved) evidence.copy = evidence_on(*evidence.saved);
  evidence.boot_was_shown = host_.history->was_shown_with_namesake(id);
  for (const auto& migration : roster_.under_way()) {
    if (migration->vm_name() == hello.vm.view())
      evidence.stages.push_back(migration->record().stage);
  }
  evidence.vmms = vmms_of(hello.vm.view());
  const Attendance::Heard heard = attendance_.heard();
  evidence.saved_vmm_may_attach = past && !has_ended(*past) && attendance_.may_return(*past, heard);
  evidence.any_vmm_may_attach = attendance_.has_unheard_vmm(heard);
  evidence.arrival_was_shown = host_.history->was_shown_as_arrived(id, hello.attempt.value);
  return evidence;
}

std::vector<ownership::AttachedVmm> Stores::vmms_of(std::string_view vm) {
  using State = ownership::AttachedVmm::State;
  std::vector<ownership::AttachedVmm> vmms;
  for (const v1::Vm& one : host_.vms.list()) {
    if (one.name() != vm) continue;
    vmms.push_back({one.presence_id(), one.state() == v1::Vm::STATE_RUNNING   ? State::kRunning
                                       : one.state() == v1::Vm::STATE_LEAVING ? State::kLeaving
                                                                              : State::kOther});
  }
  return vmms;
}

std::vector<ownership::Move> Stores::moves_under_way(std::string_view vm) {
  std::vector<ownership::Move> moves;
  for (const auto& migration : roster_.under_way()) {
    if (migration->vm_name() == vm) moves.push_back(to_move(migration->status()));
  }
  return moves;
}

bool Stores::is_superseded(const Record& attempt) {
  if (!ownership::can_be_superseded(attempt)) return false;
  std::vector<Record> records = roster_.records();
  return ownership::is_superseded(attempt, records, saved(attempt.id));
}

Migrations Stores::current_attempts() {
  Migrations running = roster_.under_way();
  std::erase_if(running, [&](const auto& migration) { return is_superseded(migration->record()); });
  return running;
}

void Stores::end_superseded_attempts() {
  for (const auto& migration : roster_.under_way()) {
    if (is_superseded(migration->record())) migration->driver().note_namesake();
  }
}

// A copy that could still come here, or be taken over, stays stale when this VMM has gone.
void Stores::note_boot(const Vm& vm) {
  auto runs = [&](const v1::Vm& one) {
    return one.presence_id() == vm->presence_id() && one.state() == v1::Vm::STATE_RUNNING;
  };
  if (vm->incoming() || std::ranges::none_of(host_.vms.list(), runs)) return;
  if (!vm->is_managed()) {
    host_.boot_notes.write(vm->name(), [&socket = host_.config.local.vmm_socket, vm] {
      return vmm::move_notice::note_boot(socket, vm->name(), vm->presence_id());
    });
    host_.history->note_boot_for_lost_records(vm->name());
  }
  std::vector<Record> records = roster_.records();
  for (const ownership::Move& past : moves_of(vm->name(), host_.history->of_vm(vm->name()))) {
    if (!is_outdated_by_boot(past, vm->presence_id(), records) ||
        managers_evidence_on(past).runs_another_vm)
      continue;
    // Without the ledger nothing tells whose UUID this is, so that is noted for when it comes.
    bool lacks_ledger = std::ranges::count(records, past.id, &Record::id) == 0;
    if (past.is_managed && past.role == Role::kSource && lacks_ledger &&
        authenticator_.sign_boot(*vm, past.id))
      continue;
    Result<> amended = host_.history->amend(to_string(past.id), [](v1::Migration& copy) {
      copy.set_has_namesake(true);
      return true;
    });
    if (!amended) host_.metrics.count_disk_error();
    // Its own VMM may have attached meanwhile.
    if (!past.vm_started_since_pause && is_before_pause(past, roster_.records()))
      forget_namesake(to_string(past.id));
  }
}

// Only the ledger can show that a boot came before the pause, and so was not of this VM.
void Stores::forget_namesake(const std::string& id) {
  Result<> written = host_.history->amend(id, [](v1::Migration& copy) {
    bool had_one = copy.has_namesake();
    copy.clear_has_namesake();
    return had_one;
  });
  if (!written) host_.metrics.count_disk_error();
}

void Stores::stop_awaiting_source(const std::string& id, LastWord why, bool may_have_failed) {
  Result<> written = host_.history->amend(id, [&](v1::Migration& past) {
    if (!awaits_last_word(past)) return false;
    why == LastWord::kHeard ? past.clear_kept_in() : past.set_kept_in(v1::PHASE_ENDED);
    past.set_source_has_ended(why == LastWord::kHeard);
    // `cancelled` would say that the VM stays at the source.
    if (may_have_failed && past.outcome() == v1::OUTCOME_CANCELLED) {
      past.set_outcome(v1::OUTCOME_FAILED);
      past.set_reason(
          fmt::format("{} has not confirmed that the VM stayed; {}", past.peer(), past.reason()));
    }
    return true;
  });
  if (!written) host_.metrics.count_disk_error();
  take_down_notice_if_ended(host_, id);
  roster_.tell_of_change();
}

}  // namespace pageferry
