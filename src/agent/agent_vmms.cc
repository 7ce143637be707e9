// How the agent takes in VMMs, and picks up the migrations that their ledgers tell of.

#include "agent/agent.h"
#include "agent/host/headroom.h"
#include "daemon/log.h"

namespace pageferry {
namespace {

constexpr Duration kAttachTime = 2s;

VmRegistry::State state_at_rest(const Vm& vm) {
  if (vm->gone()) return v1::Vm::STATE_GONE;
  return vm->incoming() ? v1::Vm::STATE_WAITING : v1::Vm::STATE_RUNNING;
}

}  // namespace

void Agent::accept_vmms() {
  Watchdog::Member member(host_.watchdog, "the thread that accepts VMMs");
  for (;;) {
    pollfd events[] = {{stop_.fd(), POLLIN}, {vmm_listener_.fd(), POLLIN}, member.poll_request()};
    wait_for(events);
    if (events[0].revents != 0) return;
    member.answer(events[2]);

    // Any of them may be one that a migration waits for, so with little room they come in singly.
    if (silent_vmms_ > 0 && !check_headroom_for_connection(under_way().size())) {
      std::this_thread::sleep_for(1ms);
      continue;
    }
    Result<Fd> socket = vmm_listener_.accept();
    if (!socket) {
      log::warn("turned a VMM away", {{"error", socket.error().message}});
      std::this_thread::sleep_for(10ms);
    } else if (*socket && vmm_threads_.size() < kMaxVms + 2 * kMaxMigrations) {
      ++silent_vmms_;
      vmm_threads_.spawn([this, fd = *std::move(socket)]() mutable { serve_vmm(std::move(fd)); });
    }
  }
}

void Agent::serve_vmm(Fd socket) {
  auto session = VmmSession::accept(std::move(socket), now() + kAttachTime);
  --silent_vmms_;
  if (!session) return log::warn("turned a VMM away", {{"error", session.error().message}});
  Vm vm = *std::move(session);
  // A VMM whose connection broke may call again before its first call is dealt with.
  std::unique_lock turn(attach_mutexes_[vm->pid() % attach_mutexes_.size()]);
  Vm known = host_.vms.find_same(*vm);
  Result<> attached = known ? known->reconnect(*vm) : attach(vm);
  turn.unlock();
  if (!attached) {
    log::warn("turned a VMM away", {{"vm", vm->name()}, {"error", attached.error().message}});
    return vm->refuse(attached.error().message);
  }
  if (known) return log::warn("VMM attached again", {{"vm", vm->name()}, {"pid", vm->pid()}});

  log::info("VMM attached", {{"vm", vm->name()}, {"pid", vm->pid()}});
  vm->serve();
  log::info("VMM detached", {{"vm", vm->name()}, {"pid", vm->pid()}});
  host_.vms.remove(vm);
  for (const auto& migration : under_way()) migration->driver().nudge();
}

// A VMM that a migration depends on is never turned away for want of room.
Result<> Agent::check_room_for_idle(const Vm& vm) {
  Migrations running = under_way();
  auto awaits_it = [&](const auto& migration) { return migration->status().vm() == vm->name(); };
  if (vm->incoming() && std::ranges::any_of(running, awaits_it)) return {};
  if (host_.vms.size() >= kMaxVms) return fail(Error::Kind::kRefused, "this host has too many VMs");
  return check_headroom_for_vm(running.size());
}

Result<> Agent::attach(const Vm& vm) {
  vm->memory().forbid_writes();  // Only an arriving migration allows them again.
  Fd memfd = vm->take_ledger();
  std::unique_ptr<LedgerFile> file;
  // A VMM whose ledger cannot be read is left just as it is, running or paused.
  if (memfd) file = PF_TRY(LedgerFile::open(std::move(memfd), vm->name(), vm->memory().shapes()));
  if (!file || file->is_spent()) PF_TRY(check_room_for_idle(vm));
  if (!file) return host_.vms.admit(vm, state_at_rest(vm));
  Record record = file->ledger().record();
  std::vector<Record> records = records_of(under_way());
  std::optional<v1::Migration> past = host_.history->find(to_string(record.id));
  if (std::optional<Stage> ending = PF_TRY(reattach(record, records, to_past(past)))) {
    file->ledger().advance(*ending, now(), past->reason());
  }
  if (record.role == Role::kSource) {
    PF_TRY(host_.vms.admit(vm, v1::Vm::STATE_LEAVING));
    run(std::make_shared<Outgoing>(host_, std::move(file), vm));
  } else {
    PF_TRY(host_.vms.admit(vm, v1::Vm::STATE_ARRIVING));
    run(std::make_shared<Incoming>(host_, std::move(file), vm->name(), vm));
  }
  return {};
}

}  // namespace pageferry
