#include "agent/dispatcher.h"

#include <algorithm>
#include <thread>

#include "agent/dry_run/agreement.h"
#include "agent/dry_run/dry_run.h"
#include "agent/host/resources/headroom.h"
#include "agent/libvirt/domains.h"
#include "agent/migration/steering.h"
#include "agent/requests.h"
#include "base/move_id.h"
#include "core/ownership/staleness.h"
#include "daemon/log.h"

namespace pageferry {
namespace {

bool is_called_off(const vmm::Steer& orders) {
  return orders.has(PAGEFERRY_WANT_VM | PAGEFERRY_WANT_VM_UNLESS_WHOLE);
}

}  // namespace

using enum Error::Kind;

Result<v1::Migration> Dispatcher::migrate(const v1::MigrateRequest& request) {
  PF_TRY(validate_vm_name(request.vm()));
  Record record = PF_TRY(record_for(request));
  PF_TRY(roster_.check_room(Role::kSource));
  PF_TRY(check_headroom_for_migration(roster_.under_way().size()));
  Vm vm = PF_TRY(host_.vms.find_running(request.vm()));
  if (vm->is_managed()) {
    return fail(kRefused, "{} has a manager, which has to move it; use `virsh migrate`",
                vm->name());
  }
  PF_TRY(check_is_not_left_paused(vm));
  record.id = tie_to_vmm(record.id, vm->presence_id());
  return PF_TRY(begin_outgoing(vm, record))->status();
}

Result<v1::Prediction> Dispatcher::dry_run(const v1::DryRunRequest& request,
                                           const std::function<bool()>& is_wanted) {
  const std::string& name = request.migration().vm();
  PF_TRY(validate_vm_name(name));
  Record record = PF_TRY(record_for(request.migration()));
  if (!(request.sample_s() >= 0.01 && request.sample_s() <= to_seconds(kMaxSampleTime))) {
    return fail(kInvalid, "a sample takes from 10 ms to {}", format_duration(kMaxSampleTime));
  }
  PF_TRY(door_.check_stays_up());
  PF_TRY(roster_.check_room(Role::kSource));
  PF_TRY(check_headroom_for_migration(roster_.under_way().size()));
  Result<Vm> attached = host_.vms.find_running(name);
  if (!attached && attached.error().kind == kNotFound) {
    for (const v1::Vm& domain :
         Domains(host_.config.libvirt.run_dir).list().value_or(std::vector<v1::Vm>())) {
      if (domain.name() == name) return predict_fit(host_, record, domain, is_wanted);
    }
  }
  Vm vm = PF_TRY(std::move(attached));
  PF_TRY(check_is_not_left_paused(vm));

  // It makes way for a real migration, and does not keep the memory of a VM that has gone.
  auto rest = [&](Instant until) -> Result<> {
    do {
      std::this_thread::sleep_until(std::min(until, now() + 50ms));
      if (!is_wanted()) return fail("the dry run was called off");
      if (PF_TRY(host_.vms.find_running(name)) != vm) return fail("{} has been restarted", name);
    } while (now() < until);
    return {};
  };
  return predict(host_, record, vm, from_seconds(request.sample_s()), rest);
}

// A VMM is known by its connection, so it reaches no migration but its own.
void Dispatcher::steer(const Vm& vm, const vmm::Steer& orders) {
  const Migrations running = roster_.under_way();
  for (const auto& migration : running) {
    if (migration->answers_to(vm, orders.request)) return migration->steer(orders);
  }
  if (vm->tell_again(orders.request) || orders.request == 0) return;
  // A restarted agent picks the VM's last move up, only to let go again. The order is repeated.
  auto latest =
      std::ranges::find(running.rbegin(), running.rend(), vm->name(), &Migration::vm_name);
  if (latest != running.rend() && (*latest)->is_done_with(vm) && !is_called_off(orders) &&
      !host_.vms.find_running(vm->name()))
    return;
  log::info("order", {{"vm", vm->name()}, {"pid", vm->pid()}, {"to", orders.destination}});
  if (Result<> begun = begin_for_manager(vm, orders); !begun) {
    if (host_.is_stopping) return;  // The order is repeated, and the next agent may obey it.
    log::warn("refused a manager", {{"vm", vm->name()}, {"error", begun.error().message}});
    vm->tell({.request = orders.request, .reason = begun.error().message});
  }
}

Result<> Dispatcher::begin_for_manager(const Vm& vm, const vmm::Steer& orders) {
  if (is_called_off(orders)) return fail("it was cancelled");
  if (orders.has(PAGEFERRY_REQUIRE_TLS) && !host_.tls) return fail("the agent runs without TLS");
  PF_TRY(roster_.check_room(Role::kSource));
  PF_TRY(check_headroom_for_migration(roster_.under_way().size()));
  v1::MigrateRequest request;
  request.set_destination(join_host_port(orders.destination, host_.config.link.urgent_port));
  request.set_bulk_port(host_.config.link.bulk_port);
  request.set_verify(orders.has(PAGEFERRY_VERIFY));
  request.set_destination_name(PF_TRY(agree_with_destination(host_, vm, orders.destination)));
  Record record = PF_TRY(record_for(request));
  record.id = tie_to_vmm(record.id, vm->presence_id());
  record.ticket = PF_TRY(host_.ticket_of(*vm, record));
  record.request = orders.request;
  if (record.verify == 0 && takes_turn_to_verify(vm, orders)) record.verify = 1;
  record.cap = Cap::without_postcopy(orders.has(PAGEFERRY_ALLOW_THROTTLE));
  PF_TRY(begin_outgoing(vm, record))->steer(orders);
  return {};
}

// Comparing comes after the pause, and a move that has no time for it there would never end.
bool Dispatcher::takes_turn_to_verify(const Vm& vm, const vmm::Steer& orders) {
  const Config::Libvirt& config = host_.config.libvirt;
  if (config.verify_one_in == 0) return false;
  uint64_t bytes = 0;
  for (const RegionShape& region : vm->memory().shapes()) bytes += region.bytes;
  Duration needed = 2 * host_.settings().comparing.time_for(bytes);
  bool may_use_postcopy = orders.has(PAGEFERRY_ALLOW_POSTCOPY) && config.can_order_postcopy();
  bool has_time = needed <= terms_of(orders).max_downtime ||
                  (may_use_postcopy && needed <= config.max_postcopy.value_or(needed));
  return moves_until_verifying_.with([&](unsigned& left) {
    if (left > 0) {
      --left;
      return false;
    }
    if (has_time) left = config.verify_one_in - 1;
    if (!has_time)
      log::warn("a move goes unverified, for want of postcopy or downtime", {{"vm", vm->name()}});
    return has_time;
  });
}

Result<std::shared_ptr<Migration>> Dispatcher::begin_outgoing(const Vm& vm, const Record& record) {
  return door_.hold([&](Door::State) -> Result<std::shared_ptr<Migration>> {
    PF_TRY(door_.check_stays_up());
    PF_TRY(roster_.check_room(Role::kSource));  // Another may have begun since the caller asked.
    PF_TRY(host_.vms.claim_leaving(vm));
    Result<std::unique_ptr<LedgerFile>> file =
        LedgerFile::create(vm->name(), vm->memory().shapes(), record);
    Result<Fd> copy = file ? duplicate((*file)->fd().get()) : std::unexpected(file.error());
    if (!copy) {
      host_.vms.set_state(vm, v1::Vm::STATE_RUNNING);
      return std::unexpected(copy.error());
    }
    (*file)->ledger().marks().follows_cancelled = previous_if_cancelled(vm);
    std::ignore = vm->traits_for(record.id.value);  // Begin would hold the answer up.
    // From here on the migration outlives this agent.
    vm->begin(*std::move(copy));
    auto migration = std::make_shared<Outgoing>(host_, *std::move(file), vm);
    roster_.run(migration);
    return migration;
  });
}

// Such a copy may be stale. And a move that failed would say that it runs on.
Result<> Dispatcher::check_is_not_left_paused(const Vm& vm) {
  listing_.catch_up_with_resumes();
  // A move lets go of its VM before it records its ending.
  Migrations running = roster_.under_way();
  std::vector<v1::Migration> all = host_.history->of_vm(vm->name());
  for (v1::Migration& past : all) {
    if (Migration* live = has_ended(past) ? nullptr : find_in(running, past)) past = live->status();
  }
  std::vector<ownership::Move> moves = moves_of(vm->name(), all);
  const ownership::Move* last = ownership::find_left_paused(vm->presence_id(), moves);
  if (last == nullptr) return {};
  return fail(kRefused,
              "{} is still paused after its last move; `pageferry cancel {}` tries to resume it",
              vm->name(), to_string(last->id));
}

// The disk may miss that ending, which the VM's next move then has to tell. A move lets go of its
// VM before it records its ending.
MigrationId Dispatcher::previous_if_cancelled(const Vm& vm) {
  std::vector<Record> records = roster_.records();
  std::vector<v1::Migration> all = host_.history->all();
  auto last = std::find_if(all.rbegin(), all.rend(), [&](const v1::Migration& past) {
    return past.role() == v1::ROLE_SOURCE && past.presence_id() == vm->presence_id();
  });
  if (last == all.rend()) return {};
  MigrationId id = id_in(last->id());
  auto is_it = [&](const Record& one) { return one.id == id && one.stage == Stage::kCancelled; };
  bool was_cancelled = last->outcome() == v1::OUTCOME_CANCELLED;
  return was_cancelled || std::ranges::any_of(records, is_it) ? id : MigrationId{};
}

}  // namespace pageferry
