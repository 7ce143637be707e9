// How a move keeps its room, whoever restarts or falls silent.
//
// Until a move has reached its destination only its source knows of it, and that may be unheard, or
// have an agent that has yet to hear of the move from its VMM. So a claim is stored before each
// order, and stays until a report proves that the move is over.

#include <algorithm>
#include <tuple>

#include "fleet/cell.h"
#include "fleet/marks.h"

namespace pageferry::fleet {
namespace {

// By then a move has reached its destination, whose own reports count it, unless it stands still.
constexpr Duration kLongSilence = 1min;
// Moves wait beyond this, so that the intent stays small.
constexpr int kMostClaims = 1024;
// One host cannot take them all by what it reports.
constexpr int kMostClaimsOfOthers = 32;

void add_region(v1::Vm& vm, uint64_t bytes, uint64_t page_bytes) {
  v1::Region& region = *vm.add_regions();
  region.set_bytes(bytes);
  region.set_page_bytes(page_bytes);
}

// Whether the source's own list of moves has it.
bool is_told(const Host* from, const std::string& vm, const std::string& to) {
  if (from == nullptr) return false;
  auto move = from->leaving.find(vm);
  return move != from->leaving.end() && move->second.to == to &&
         move->second.stage != Move::Stage::kPlanned;
}

// For a move that is not told. Either host is null if it has not been heard.
bool is_over(const v1::Claim& claim, const Host* from, const Host* to) {
  const std::string& name = claim.vm().name();
  bool hears_source = from != nullptr && from->present;
  bool hears_destination = to != nullptr && to->present;
  if (const Vm* stayed = hears_source ? from->find(name) : nullptr) {
    return stayed->state != v1::Vm::STATE_LEAVING || from->leaving.contains(name);
  }
  // libvirt lists a domain as soon as it has begun to arrive.
  const Vm* there = hears_destination ? to->find(name) : nullptr;
  bool runs_there = there != nullptr && there->state == v1::Vm::STATE_RUNNING;
  if (runs_there && (hears_source || !claim.vm().managed())) return true;
  if (!hears_source || from->may_have_unseen_vms()) return false;
  if (hears_destination && to->is_receiving(name)) return false;
  // A source that has crashed cannot tell whether it has left a VM without some of its memory.
  return from->parted.contains(name) || (hears_destination && !to->may_have_unseen_vms());
}

void note_id(v1::Claim& claim, const Host* host, const std::string& peer) {
  if (host == nullptr) return;
  for (const v1::Migration& m : host->migrations) {
    if (m.vm() != claim.vm().name() || m.peer() != peer || m.id().empty()) continue;
    if (std::ranges::count(claim.earlier(), digest_of(m)) == 0) claim.set_move(digest_of(m));
  }
}

// 0 unless the host shows the VM in that state.
uint32_t vmm_of(const v1::Claim& claim, const Host* host, v1::Vm::State state) {
  const Vm* vm = host != nullptr ? host->find(claim.vm().name()) : nullptr;
  return vm != nullptr && vm->state == state ? vm->presence_id : 0;
}

// Returns whether any was news.
bool note_identities(v1::Claim& claim, const Host* from, const Host* to) {
  auto noted = [&] { return std::tuple(claim.move(), claim.from_vmm(), claim.to_vmm()); };
  const auto before = noted();
  note_id(claim, to, claim.from());
  note_id(claim, from, claim.to());
  if (uint32_t vmm = vmm_of(claim, from, v1::Vm::STATE_LEAVING)) claim.set_from_vmm(vmm);
  if (uint32_t vmm = vmm_of(claim, to, v1::Vm::STATE_ARRIVING)) claim.set_to_vmm(vmm);
  return noted() != before;
}

bool has_another_vmm(const Host& host, const std::string& name, uint32_t noted) {
  const Vm* vm = host.find(name);
  return vm != nullptr && vm->presence_id != 0 && noted != 0 && vm->presence_id != noted;
}

bool has_moved_on(const v1::Claim& claim, const Hosts& hosts) {
  return std::ranges::any_of(hosts, [&](const auto& entry) {
    const auto& [name, host] = entry;
    const Vm* vm = host.present ? host.find(claim.vm().name()) : nullptr;
    return vm != nullptr && vm->state != v1::Vm::STATE_ARRIVING && name != claim.from() &&
           name != claim.to();
  });
}

Ending unknown_ending(const v1::Claim& claim) {
  Ending ending;
  ending.migration.set_vm(claim.vm().name());
  ending.migration.set_outcome(v1::OUTCOME_UNKNOWN);
  return ending;
}

// Its pages are not known until a VMM has taken it, so it holds room on those of each size.
v1::Vm guess_vm(const v1::Migration& migration) {
  v1::Vm vm;
  vm.set_name(migration.vm());
  for (uint64_t page : Memory::kPageSizes) add_region(vm, migration.memory_bytes(), page);
  return vm;
}

}  // namespace

bool Cell::has_room_for_a_claim() const { return intent_.claims_size() < kMostClaims; }

// Returns the version that has it.
uint64_t Cell::add_claim(const Host& from, const Move& move) {
  v1::Claim& claim = *intent_.add_claims();
  claim.set_from(from.name);
  claim.set_to(move.to);
  claim.set_from_boot(digest_of_boot(from.facts));
  claim.set_to_boot(digest_of_boot(hosts_.at(move.to).facts));
  v1::Vm& vm = *claim.mutable_vm();
  vm.set_name(move.vm.name);
  vm.set_managed(move.vm.managed);
  for (uint64_t page : Memory::kPageSizes) {
    if (move.vm.memory.on(page) > 0) add_region(vm, move.vm.memory.on(page), page);
  }
  for (const Host* host : {&from, &std::as_const(hosts_).at(move.to)}) {
    for (const Ended& ended : host->ended) {
      if (ended.vm == move.vm.name) claim.add_earlier(ended.digest);
    }
  }
  touch();
  return intent_.version();
}

bool Cell::has_claim(const std::string& from) const {
  return std::ranges::count(intent_.claims(), from, &v1::Claim::from) > 0;
}

const v1::Claim* Cell::find_claim(const std::string& from, const std::string& vm,
                                  const std::string& to) const {
  auto found = std::ranges::find_if(intent_.claims(), [&](const v1::Claim& claim) {
    return claim.from() == from && claim.vm().name() == vm && claim.to() == to;
  });
  return found == intent_.claims().end() ? nullptr : &*found;
}

// A drain also answers for a VM that somebody else has begun to move.
void Cell::claim_moves_of_others() {
  for (const auto& [name, mark] : intent_.marks()) {
    const Host* host = is_out(mark) ? find_host(name) : nullptr;
    if (host == nullptr || !host->present) continue;
    for (const auto& [vm, move] : host->leaving) {
      if (move.stage != Move::Stage::kUnderWay || !hosts_.contains(move.to)) continue;
      if (find_claim(name, vm, move.to) != nullptr || !has_room_for_a_claim()) continue;
      if (std::ranges::count(intent_.claims(), name, &v1::Claim::from) >= kMostClaimsOfOthers)
        break;
      add_claim(*host, move);
    }
  }
}

// Nobody has told how its move ended, and nobody will.
v1::Loss* Cell::doubt_fate_of(const v1::Claim& claim) {
  const Ending ending = unknown_ending(claim);
  v1::Loss* noted = note_loss(claim.from(), ending.migration);
  v1::Loss loss;
  loss.set_vm(claim.vm().name());
  loss.set_unsure(true);
  if (!shows_up(loss, /*must_run=*/false)) judge(Host(), ending, claim.from(), claim.to());
  return noted;
}

// A VM of that name may be booted afresh, which proves nothing.
void Cell::doubt_fate_after_a_crash(const v1::Claim& claim) {
  const Ending ending = unknown_ending(claim);
  if (v1::Loss* loss = note_loss(claim.from(), ending.migration)) {
    loss->set_outlasts_its_name(true);
    loss->clear_source_boot();
  }
  const Host* from = find_host(claim.from());
  if (from != nullptr && from->explained.contains(claim.vm().name())) return;
  judge(Host(), ending, claim.from(), claim.to());
}

// For a move that is over.
void Cell::settle(const v1::Claim& claim) {
  const std::string& name = claim.vm().name();
  const Host* from = find_host(claim.from());
  const Host* to = find_host(claim.to());
  if (from != nullptr && from->parted.contains(name)) return;
  auto has_crashed = [&](const Host* host) {
    if (host == nullptr || !claim.has_to_boot()) return false;
    if (digest_of_boot(host->facts) != (host == to ? claim.to_boot() : claim.from_boot()))
      return true;
    if (host == to) return has_another_vmm(*to, name, claim.to_vmm());
    return has_another_vmm(*from, name, claim.from_vmm()) && !from->stayed.contains(name);
  };
  auto has_it = [&](const Host* host) { return host && host->find(name) && !has_crashed(host); };
  if (has_it(from) && from->present) return;
  if (has_it(to) && to->find(name)->state != v1::Vm::STATE_ARRIVING) return count_arrival(claim);

  if ((has_crashed(from) || has_crashed(to)) && !has_moved_on(claim, hosts_)) {
    doubt_fate_after_a_crash(claim);
  } else if (from == nullptr || !from->explained.contains(name)) {
    doubt_fate_of(claim);
  }
}

void Cell::drop_claims(const std::function<bool(const v1::Claim&)>& is_void) {
  auto& claims = *intent_.mutable_claims();
  auto kept_end = std::remove_if(claims.begin(), claims.end(), is_void);
  if (kept_end == claims.end()) return;
  claims.erase(kept_end, claims.end());
  touch();
}

// Nobody will tell how the moves to it have ended that their sources do not know of.
void Cell::drop_claims_of_dead(const std::string& name) {
  drop_claims([&](const v1::Claim& claim) {
    const Host* from = find_host(claim.from());
    const std::string& vm = claim.vm().name();
    if (claim.to() != name || is_told(from, vm, name)) return claim.from() == name;
    if (from != nullptr && from->parted.contains(vm)) return true;
    bool has_left = from != nullptr && from->present && !from->may_have_unseen_vms() &&
                    from->find(vm) == nullptr;
    if (has_moved_on(claim, hosts_) || !claim.has_from_boot()) {
      doubt_fate_of(claim);
    } else if (has_left) {
      doubt_fate_after_a_crash(claim);
    } else if (v1::Loss* loss = doubt_fate_of(claim); loss && !loss->outlasts_its_name()) {
      loss->set_outlasts_its_name(true);
      loss->set_source_boot(claim.from_boot());
    }
    return true;
  });
}

void Cell::tend_claims() {
  for (auto& [name, host] : hosts_) {
    if (now_ > host.heard + kLongSilence) host.leaving.clear();
  }
  for (v1::Claim& claim : *intent_.mutable_claims()) {
    if (note_identities(claim, find_host(claim.from()), find_host(claim.to()))) touch();
  }
  drop_claims([&](const v1::Claim& claim) {
    Host* from = find_host(claim.from());
    Host* to = find_host(claim.to());
    if (is_told(from, claim.vm().name(), claim.to()) || !is_over(claim, from, to)) return false;
    if (to != nullptr) to->await_landing(vm_of(claim.vm(), policy_));
    settle(claim);
    return true;
  });
  claim_moves_of_others();
  for (auto& [name, host] : hosts_) {
    auto is_unclaimed = [&](const std::string& vm) {
      return std::ranges::none_of(intent_.claims(), [&](const v1::Claim& claim) {
        return claim.from() == name && claim.vm().name() == vm;
      });
    };
    std::erase_if(host.parted, is_unclaimed);
    std::erase_if(host.stayed, is_unclaimed);
    std::erase_if(host.explained, is_unclaimed);
  }
  list_arrivals();
}

void Cell::list_arrivals() {
  for (auto& [name, host] : hosts_) host.arrivals.clear();
  for (const auto& [name, host] : hosts_) {
    for (const auto& [vm, move] : host.leaving) {
      Host* to = move.is_ordered() ? find_host(move.to) : nullptr;
      if (to != nullptr) to->arrivals.push_back({move.vm, name});
    }
  }
  for (const v1::Claim& claim : intent_.claims()) {
    Host* from = find_host(claim.from());
    Host* to = find_host(claim.to());
    if (to == nullptr || is_told(from, claim.vm().name(), claim.to())) continue;
    Instant since = from != nullptr ? std::max(began_, from->accounted) : began_;
    // A closed door does not stop QEMU's own migration.
    bool is_dormant = now_ > since + kLongSilence && !claim.vm().managed();
    to->arrivals.push_back({vm_of(claim.vm(), policy_), claim.from(), true, is_dormant});
  }
  for (auto& [name, host] : hosts_) {
    for (const v1::Migration& m : host.migrations) {
      auto is_it = [&](const Arrival& arrival) { return arrival.vm.name == m.vm(); };
      if (m.role() != v1::ROLE_DESTINATION || std::ranges::any_of(host.arrivals, is_it)) continue;
      host.arrivals.push_back({vm_of(guess_vm(m), policy_), m.peer(), true});
    }
  }
}

}  // namespace pageferry::fleet
