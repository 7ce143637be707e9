#include "fleet/fate.h"

#include <algorithm>
#include <charconv>
#include <tuple>

#include "base/move_id.h"

namespace pageferry::fleet {
namespace {

// libvirt starts the destination's QEMU, and then has the source's begin.
constexpr Duration kLongestPreparation = 1min;

bool differ(uint32_t one, uint32_t other) { return one != 0 && other != 0 && one != other; }

// The QEMU of a domain need not be attached, and then has only its process id.
bool is_in(const Vm& vm, uint32_t presence_id, uint32_t pid) {
  if (differ(vm.presence_id, presence_id)) return false;
  return (presence_id != 0 && vm.presence_id == presence_id) || (pid != 0 && vm.pid == pid);
}

// Null if the host has rebooted since the claim was made.
const Vm* find_at(const v1::Claim& claim, const Host* host) {
  if (host == nullptr) return nullptr;
  bool is_source = host->name == claim.from();
  bool is_noted = is_source ? claim.has_from_boot() : claim.has_to_boot();
  if (is_noted && (is_source ? claim.from_boot() : claim.to_boot()) != digest_of_boot(host->facts))
    return nullptr;
  return host->find(claim.vm().name());
}

bool may_be_it(const v1::Claim& claim, const v1::Migration& m, v1::Role role) {
  const std::string& peer = role == v1::ROLE_SOURCE ? claim.to() : claim.from();
  return m.role() == role && m.vm() == claim.vm().name() && m.peer() == peer && !m.id().empty() &&
         std::ranges::count(claim.earlier(), digest_of(m)) == 0;
}

bool is_it(const v1::Claim& claim, const v1::Migration& m, v1::Role role) {
  return may_be_it(claim, m, role) && claim.has_move() && digest_of(m) == claim.move();
}

bool is_departure(const v1::Claim& claim, const v1::Migration& m) {
  return m.role() == v1::ROLE_SOURCE && m.vm() == claim.vm().name() &&
         std::ranges::count(claim.earlier(), digest_of(m)) == 0;
}

bool tells_of(const Host* host, auto test) {
  return host != nullptr && (std::ranges::any_of(host->migrations, test) ||
                             std::ranges::any_of(host->completed, test));
}

bool has_id_of_another_vmm(const v1::Claim& claim, const v1::Migration& m) {
  MigrationId id;
  std::from_chars(m.id().data(), m.id().data() + m.id().size(), id.value, 16);
  return claim.ties_ids_to_vmms() && tie_to_vmm(id, claim.from_vmm()) != id;
}

// A move by libvirt changes its id with each try.
void note_id(v1::Claim& claim, const Host* from, const Host* to) {
  if (to != nullptr && (!claim.has_move() || claim.vm().managed())) {
    for (const auto* among : {&to->completed, &to->migrations}) {
      for (const v1::Migration& m : *among) {
        auto disowns_it = [&](const v1::Migration& other) {
          return other.id() == m.id() && is_of_a_namesake(claim, other);
        };
        if (may_be_it(claim, m, v1::ROLE_DESTINATION) && !has_id_of_another_vmm(claim, m) &&
            !tells_of(from, disowns_it)) {
          claim.set_move(digest_of(m));
        }
      }
    }
  }
  if (from == nullptr || (!from->present && claim.has_move())) return;
  for (const v1::Migration& m : from->migrations) {
    if (!may_be_it(claim, m, v1::ROLE_SOURCE) || is_of_a_namesake(claim, m)) continue;
    claim.set_move(digest_of(m));
  }
}

// libvirt lists a domain from when it begins to arrive, and also once that has failed. So only a
// VMM that the agent is filling counts.
void note_destination_vmm(v1::Claim& claim, const Host* from, const Host* to) {
  const Vm* vm = find_at(claim, to);
  if (vm == nullptr || vm->state != v1::Vm::STATE_ARRIVING) return;
  bool is_being_sent = is_told(claim, from) && from->present && find_at(claim, from) != nullptr;
  bool is_first = claim.to_vmm() == 0 && !vm->managed && !to->is_receiving(vm->name);
  if (is_arriving(claim, to) || (is_being_sent && is_first)) claim.set_to_vmm(vm->presence_id);
}

// The process id of the domain of that name, if it is an incoming QEMU in that state. Otherwise 0.
uint32_t incoming_qemu(const v1::Claim& claim, const Host* to, bool has_arrived) {
  const Vm* vm = to != nullptr && to->present ? find_at(claim, to) : nullptr;
  if (vm == nullptr) return 0;
  auto found = to->facts.incoming_qemus().find(vm->pid);
  return found != to->facts.incoming_qemus().end() && found->second == has_arrived ? vm->pid : 0;
}

bool is_in_its_qemu(const v1::Claim& claim, const Host* to) {
  return claim.is_in_to_qemu() ||
         (claim.to_qemu() != 0 && claim.to_qemu() == incoming_qemu(claim, to, true));
}

}  // namespace

bool is_being_sent_by_qemu(const v1::Claim& claim, const Host* from) {
  const Vm* sender = from != nullptr && from->present ? find_at(claim, from) : nullptr;
  auto sends_it = [&](const v1::Migration& m) {
    return is_it(claim, m, v1::ROLE_SOURCE) && m.mover() == v1::MOVER_QEMU &&
           m.phase() == v1::PHASE_PRECOPY;
  };
  return sender != nullptr && sender->pid == claim.from_pid() &&
         std::ranges::any_of(from->migrations, sends_it);
}

// A host has one domain of a name. So while the VM's own QEMU is sending to that host, the one that
// waits there is its receiver. The command may try again, but only until all has been sent.
bool note_receiving_qemu(v1::Claim& claim, const Host* from, const Host* to) {
  if (claim.is_in_to_qemu()) return false;
  if (is_in_its_qemu(claim, to) || runs_with_all_memory(claim, from, to)) {
    claim.set_is_in_to_qemu(true);
    return true;
  }
  const uint32_t waiting = incoming_qemu(claim, to, false);
  if (waiting == 0 || waiting == claim.to_qemu() || !is_being_sent_by_qemu(claim, from))
    return false;
  claim.set_to_qemu(waiting);
  claim.set_to_boot(digest_of_boot(to->facts));
  return true;
}

// A host has one domain of a name, and had the move's receiver when the move began. So a QEMU there
// that is older than the move is that receiver. A much older one may be a namesake, beside which
// the domain was to get another name.
bool note_receiving_qemu_by_its_age(v1::Claim& claim, const Host* from, const Host* to) {
  const uint32_t qemu = incoming_qemu(claim, to, true);
  if (from == nullptr || qemu == 0 || claim.is_in_to_qemu() || !claim.has_move()) return false;
  const auto move = std::ranges::find(from->qemu_moves, claim.move(), &QemuMove::digest);
  const auto since = to->facts.incoming_since_unix_ms().find(qemu);
  if (move == from->qemu_moves.end() || since == to->facts.incoming_since_unix_ms().end())
    return false;
  const int64_t began = to->unix_ms_at(move->began);
  if (since->second > began || since->second < began - kLongestPreparation / 1ms) return false;
  claim.set_to_qemu(qemu);
  claim.set_to_boot(digest_of_boot(to->facts));
  claim.set_is_in_to_qemu(true);
  return true;
}

bool is_awaited_by_qemu(const v1::Claim& claim, const Host* to) {
  return !claim.is_in_to_qemu() && claim.to_qemu() != 0 &&
         claim.to_qemu() == incoming_qemu(claim, to, false);
}

// This needs no answer from the destination's libvirtd.
bool runs_with_all_memory(const v1::Claim& claim, const Host* from, const Host* to) {
  return is_awaited_by_qemu(claim, to) && find_at(claim, to)->is_known_to_run &&
         find_completion(claim, from) != nullptr;
}

bool needs_destinations_word(const v1::Claim& claim, const v1::Migration& completed) {
  return completed.used_qemus_postcopy() && claim.to_qemu() != 0 && !claim.is_in_to_qemu();
}

void note_source_vmm(v1::Claim& claim, const Vm& vm) {
  claim.set_from_vmm(vm.presence_id);
  claim.set_from_pid(vm.pid);
}

bool note_identities(v1::Claim& claim, const Host* from, const Host* to) {
  auto noted = [&] {
    return std::tuple(claim.move(), claim.from_vmm(), claim.from_pid(), claim.to_vmm());
  };
  const auto before = noted();
  // An old intent lacks it.
  if (const Vm* vm = find_at(claim, from); vm && claim.from_vmm() == 0 && claim.from_pid() == 0) {
    note_source_vmm(claim, *vm);
  }
  note_id(claim, from, to);
  note_destination_vmm(claim, from, to);
  return noted() != before;
}

bool is_a_namesake(const v1::Claim& claim, const Vm& vm) {
  return differ(claim.from_vmm(), vm.presence_id) || differ(claim.from_pid(), vm.pid);
}

bool is_of_a_namesake(const v1::Claim& claim, const v1::Migration& departure) {
  return differ(claim.from_vmm(), departure.presence_id());
}

bool is_told(const v1::Claim& claim, const Host* from) {
  if (from == nullptr) return false;
  auto move = from->leaving.find(claim.vm().name());
  return move != from->leaving.end() && move->second.to == claim.to() &&
         move->second.stage != Move::Stage::kPlanned && !is_a_namesake(claim, move->second.vm);
}

bool is_arriving(const v1::Claim& claim, const Host* to) {
  return to != nullptr && std::ranges::any_of(to->migrations, [&](const v1::Migration& m) {
           return is_it(claim, m, v1::ROLE_DESTINATION);
         });
}

bool has_arrived(const v1::Claim& claim, const Host* to) {
  if (to == nullptr) return false;
  auto says_so = [&](const v1::Migration& m) { return is_it(claim, m, v1::ROLE_DESTINATION); };
  if (std::ranges::any_of(to->completed, says_so) || is_in_its_qemu(claim, to)) return true;
  const Vm* vm = to->present ? find_at(claim, to) : nullptr;
  return vm != nullptr && vm->state == v1::Vm::STATE_RUNNING && is_in(*vm, claim.to_vmm(), 0);
}

bool has_arrived_stopped(const v1::Claim& claim, const Host* to) {
  return to != nullptr && std::ranges::any_of(to->completed, [&](const v1::Migration& m) {
           return m.arrived_stopped() && is_it(claim, m, v1::ROLE_DESTINATION);
         });
}

bool is_stranded(const v1::Claim& claim, const Host* from, const Host* to) {
  if (from == nullptr || !from->present || has_arrived(claim, to)) return false;
  auto move = std::ranges::find_if(
      from->migrations, [&](const v1::Migration& m) { return is_it(claim, m, v1::ROLE_SOURCE); });
  if (move == from->migrations.end() || move->phase() != v1::PHASE_POSTCOPY ||
      !is_in_trouble(*move))
    return false;
  if (to == nullptr || !to->present) return claim.to_is_dead();
  // The reboot alone proves nothing, since it may have come between the claim and the move.
  return claim.has_to_boot() && claim.to_boot() != digest_of_boot(to->facts) &&
         !to->may_have_unseen_vms() && !is_arriving(claim, to);
}

bool is_disowned(const v1::Migration& departure, const Host* to) {
  return departure.role() == v1::ROLE_SOURCE && departure.phase() == v1::PHASE_POSTCOPY &&
         departure.standstill() == v1::STANDSTILL_DISOWNED &&
         !tells_of(to, [&](const v1::Migration& m) { return m.id() == departure.id(); });
}

bool depends_on_destination(const v1::Migration& departure, const Host* to) {
  return departure.role() == v1::ROLE_SOURCE && departure.phase() == v1::PHASE_POSTCOPY &&
         is_in_trouble(departure) &&
         (to == nullptr ||
          std::ranges::count(to->completed, departure.id(), &v1::Migration::id) == 0);
}

const v1::Migration* find_completion(const v1::Claim& claim, const Host* from) {
  if (from == nullptr || !claim.has_move()) return nullptr;
  auto found = std::ranges::find_if(from->completed, [&](const v1::Migration& m) {
    return is_departure(claim, m) && digest_of(m) == claim.move();
  });
  return found == from->completed.end() ? nullptr : &*found;
}

bool is_handed_over_by_its_source(const v1::Claim& claim, const Host* from) {
  return from != nullptr && std::ranges::any_of(from->completed, [&](const v1::Migration& m) {
           return is_departure(claim, m) && claim.from_vmm() != 0 &&
                  m.presence_id() == claim.from_vmm() && !needs_destinations_word(claim, m);
         });
}

bool is_domain_safe_by_its_source(const v1::Claim& claim, const Host* from) {
  const Vm* vm = from != nullptr && from->present ? find_at(claim, from) : nullptr;
  return is_handed_over_by_its_source(claim, from) ||
         (vm != nullptr && vm->is_known_to_run && is_in(*vm, claim.from_vmm(), claim.from_pid()));
}

bool is_safe_by_its_source(const v1::Claim& claim, const Host* from) {
  if (from == nullptr) return false;
  if (is_handed_over_by_its_source(claim, from)) return true;
  // What a postcopy has left there can never run, though it may be listed so as it exits.
  const v1::Migration* completed = find_completion(claim, from);
  if (completed != nullptr && needs_destinations_word(claim, *completed)) return false;
  const Vm* vm = from->present ? find_at(claim, from) : nullptr;
  if (vm == nullptr || !is_in(*vm, claim.from_vmm(), claim.from_pid())) return false;
  auto moves_it_anew = [&](const v1::Migration& m) {
    return is_departure(claim, m) && (m.peer() != claim.to() || digest_of(m) != claim.move());
  };
  return vm->state == v1::Vm::STATE_RUNNING || std::ranges::any_of(from->migrations, moves_it_anew);
}

}  // namespace pageferry::fleet
