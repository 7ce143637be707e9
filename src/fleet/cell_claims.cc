// How a move keeps its room, whoever restarts or falls silent.
//
// Until a move has reached its destination only its source knows of it, and that may be unheard, or
// have an agent that has yet to hear of the move from its VMM. So a claim is stored before each
// order, and stays until a report proves that the move is over.

#include <algorithm>

#include "base/fleet_timing.h"
#include "fleet/cell.h"
#include "fleet/fate.h"
#include "fleet/marks.h"

namespace pageferry::fleet {
namespace {

// By then a move has reached its destination, whose own reports count it, unless it stands still.
constexpr Duration kLongSilence = 1min;
// A destination reports every second, and its agent rests for two if libvirtd is slow to answer.
constexpr Duration kTimeToVouch = 8s;
// Moves wait beyond this, so that the intent stays small.
constexpr int kMostClaims = 1024;
// One host cannot take them all by what it reports.
constexpr int kMostClaimsOfOthers = 32;
// Hosts that are forgotten never report again, so the oldest have to make way.
constexpr int kMostDead = 256;

void add_region(v1::Vm& vm, uint64_t bytes, uint64_t page_bytes) {
  v1::Region& region = *vm.add_regions();
  region.set_bytes(bytes);
  region.set_page_bytes(page_bytes);
}

// A closed door does not stop QEMU's own migration, and a command may try again.
bool may_bring_a_domain(const v1::Claim& claim) {
  return claim.vm().managed() && !claim.is_only_watched();
}

// Its source is silent. Either its destination is not, or that has since been heard without it.
bool is_known_at(const Host* to, const Host& from, const std::string& vm) {
  return to != nullptr &&
         (to->present || (!to->is_receiving(vm) && to->heard > from.heard + kReportInterval));
}

// For a move that is not told. Either host is null if it has not been heard.
bool is_over(const v1::Claim& claim, const Host* from, const Host* to, bool is_to_a_member) {
  const std::string& name = claim.vm().name();
  bool hears_source = from != nullptr && from->present;
  bool hears_destination = to != nullptr && to->present;
  if (const Vm* stayed = hears_source ? from->find(name) : nullptr) {
    return stayed->state != v1::Vm::STATE_LEAVING || from->leaving.contains(name);
  }
  // libvirt lists a domain as soon as it has begun to arrive.
  if (has_arrived(claim, to) && (hears_source || !may_bring_a_domain(claim))) return true;
  if (!hears_source || from->may_have_unseen_vms()) return false;
  if (hears_destination && to->is_receiving(name)) return false;
  // It may be of another cell, or an operator may have called it by another name.
  if (!is_to_a_member || (claim.to_is_dead() && !hears_destination)) return true;
  // A source that has crashed cannot tell whether it has left a VM without some of its memory.
  return from->parted.contains(name) || (hears_destination && !to->may_have_unseen_vms() &&
                                         to->obeyed >= to->asked_on_a_sources_return);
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
  if (hosts_.contains(from.name)) claim.set_from_boot(digest_of_boot(from.facts));
  claim.set_ties_ids_to_vmms(from.facts.ties_ids_to_vmms());
  const Host unheard;
  const Host& to = hosts_.contains(move.to) ? hosts_.at(move.to) : unheard;
  if (&to != &unheard) claim.set_to_boot(digest_of_boot(to.facts));
  v1::Vm& vm = *claim.mutable_vm();
  vm.set_name(move.vm.name);
  vm.set_managed(move.vm.managed);
  note_source_vmm(claim, move.vm);
  for (uint64_t page : Memory::kPageSizes) {
    if (move.vm.memory.on(page) > 0) add_region(vm, move.vm.memory.on(page), page);
  }
  for (const Host* host : {&from, &to}) {
    for (const Ended& ended : host->ended) {
      if (ended.vm == move.vm.name) claim.add_earlier(ended.digest);
    }
  }
  for (const v1::Migration& m : to.completed) {
    if (m.vm() == move.vm.name && m.peer() == from.name) claim.add_earlier(digest_of(m));
  }
  touch();
  return intent_.version();
}

bool Cell::has_claim(const std::string& from) const {
  return std::ranges::count(intent_.claims(), from, &v1::Claim::from) > 0;
}

// The VMs that wait for memory from it, by moves of which it has told no ending.
std::vector<v1::Departure> Cell::awaited_from(const Host& from) const {
  auto awaits_it = [&](const v1::Migration& m) {
    return m.role() == v1::ROLE_DESTINATION && m.peer() == from.name &&
           m.phase() == v1::PHASE_POSTCOPY &&
           std::ranges::count(from.ended, digest_of(m), &Ended::digest) == 0;
  };
  std::vector<v1::Departure> awaited;
  for (const auto& [name, host] : hosts_) {
    for (const v1::Migration& m : host.migrations) {
      if (!host.present || !awaits_it(m)) continue;
      v1::Departure& departure = awaited.emplace_back();
      departure.set_vm(m.vm());
      departure.set_bytes(m.memory_bytes());
      departure.set_to(name);
      departure.set_phase(m.phase());
    }
  }
  return awaited;
}

const v1::Claim* Cell::find_claim(const std::string& from, const std::string& vm,
                                  const std::string& to) const {
  auto found = std::ranges::find_if(intent_.claims(), [&](const v1::Claim& claim) {
    return claim.from() == from && claim.vm().name() == vm && claim.to() == to;
  });
  return found == intent_.claims().end() ? nullptr : &*found;
}

// That source may have forgotten a move of which their latest reports are too old to tell.
void Cell::ask_destinations_of(const std::string& from) {
  for (const v1::Claim& claim : intent_.claims()) {
    Host* to = claim.from() == from ? find_host(claim.to()) : nullptr;
    if (to != nullptr) to->asked_on_a_sources_return = to->ask();
  }
}

// A drain answers for whatever leaves its host. Any other move can lose its VM from the handover
// on, which it may have reached if neither of its hosts is heard.
void Cell::claim_moves_of_others() {
  for (const auto& [name, host] : hosts_) {
    for (const v1::Migration& m : host.migrations) {
      if (m.role() != v1::ROLE_SOURCE) {
        if ((m.phase() >= v1::PHASE_HANDOVER || !host.present) &&
            !is_called_dead(intent_, m.peer()))
          claim_from_silent(host, m);
        continue;
      }
      auto move = host.leaving.find(m.vm());
      if (move == host.leaving.end() || move->second.stage != Move::Stage::kUnderWay) continue;
      bool can_wait = host.present ? !is_out(mark_of(intent_, name))
                                   : is_known_at(find_host(m.peer()), host, m.vm());
      if (!can_wait || m.phase() >= v1::PHASE_HANDOVER) claim_if_new(host, move->second, m);
    }
  }
}

// For a move that its destination tells of. One host cannot take all claims in others' names.
void Cell::claim_from_silent(const Host& to, const v1::Migration& m) {
  if (m.role() != v1::ROLE_DESTINATION || !intent_.hosts().contains(m.peer()) ||
      find_present(m.peer()))
    return;
  const Host unheard{.name = m.peer()};
  const Host& from = hosts_.contains(m.peer()) ? hosts_.at(m.peer()) : unheard;
  if (!to.present && (to.heard < from.heard || is_called_dead(intent_, to.name))) return;
  auto is_its = [&](const v1::Claim& one) {
    return one.from() == from.name && one.vm().name() == m.vm();
  };
  if (std::ranges::none_of(intent_.claims(), is_its) &&
      std::ranges::count(from.ended, digest_of(m), &Ended::digest) == 0 &&
      std::ranges::count(intent_.claims(), to.name, &v1::Claim::to) < kMostClaimsOfOthers)
    claim_if_new(from, {vm_of(guess_vm(m), policy_), to.name}, m);
}

void Cell::claim_if_new(const Host& from, const Move& move, const v1::Migration& m) {
  if (find_claim(from.name, move.vm.name, move.to) != nullptr || !has_room_for_a_claim() ||
      std::ranges::count(intent_.claims(), from.name, &v1::Claim::from) >= kMostClaimsOfOthers)
    return;
  add_claim(from, move);
  v1::Claim& claim = *intent_.mutable_claims()->rbegin();
  claim.set_is_only_watched(!is_out(mark_of(intent_, from.name)));
  if (m.id().empty()) return;
  claim.set_move(digest_of(m));
  // Its destination may have called it completed already.
  auto& earlier = *claim.mutable_earlier();
  earlier.erase(std::remove(earlier.begin(), earlier.end(), claim.move()), earlier.end());
}

// An operator or QEMU may have called it by another name.
const Host* Cell::find_destination(const v1::Claim& claim) const {
  if (const Host* to = find_host(claim.to())) return to;
  for (const auto& [name, host] : hosts_) {
    if (host.answers_to(claim.to())) return &host;
  }
  return nullptr;
}

void Cell::follow_qemus_move(v1::Claim& claim) {
  const Host* from = find_host(claim.from());
  const Host* to = find_destination(claim);
  if (note_receiving_qemu(claim, from, to) || note_receiving_qemu_by_its_age(claim, from, to))
    touch();
  // Precopy may be over before the next regular report.
  if (claim.to_qemu() == 0 && is_being_sent_by_qemu(claim, from) && to != nullptr && to->present &&
      to->heard < from->heard)
    hosts_.at(to->name).ask();
}

// Its source has just said that it cannot tell the end of QEMU's own migration. A QEMU that has
// lost its stream may stay for good, so the wait is bounded.
bool Cell::awaits_destinations_word(const v1::Claim& claim) const {
  const Host* from = find_host(claim.from());
  if (from == nullptr || from->explained.contains(claim.vm().name()) ||
      !is_awaited_by_qemu(claim, find_destination(claim)))
    return false;
  return std::ranges::any_of(from->ended, [&](const Ended& ended) {
    return ended.digest == claim.move() && now_ < ended.at + kTimeToVouch;
  });
}

// The host at which its VM has arrived, or null.
// Every host can read the claim in its copy of the intent, so no other's word counts.
const Host* Cell::find_receiver(const v1::Claim& claim) const {
  if (const Host* to = find_host(claim.to())) return has_arrived(claim, to) ? to : nullptr;
  for (const auto& [name, host] : hosts_) {
    if (host.answers_to(claim.to()) && has_arrived(claim, &host)) return &host;
  }
  return nullptr;
}

// For a move that is over, or of which nobody will tell more.
void Cell::settle(const v1::Claim& claim) {
  const std::string& name = claim.vm().name();
  const Host* from = find_host(claim.from());
  if (from != nullptr && from->parted.contains(name)) return;
  if (const Host* to = find_receiver(claim)) {
    if (has_arrived_stopped(claim, to)) note_stopped(name, claim.from(), to->name);
    return count_arrival(claim);
  }
  if (is_safe_by_its_source(claim, from)) return;

  bool is_explained = from != nullptr && from->explained.contains(name);
  if (is_explained && (!claim.has_from_boot() || claim.from_boot() == digest_of_boot(from->facts)))
    return;
  const Ending ending = unknown_ending(claim);
  note_loss(claim, ending.migration);
  if (!is_explained) judge(Host(), ending, claim.from(), claim.to());
}

// Its destination may have told of the loss already, or may do so yet.
void Cell::settle_for_dead_source(const v1::Claim& claim) {
  if (find_receiver(claim) != nullptr) return settle(claim);
  const Host* from = find_host(claim.from());
  if (from != nullptr && from->explained.contains(claim.vm().name())) return;
  if (claim.has_move() &&
      (lists_move(claim.from(), claim.move()) || was_counted_as_lost(claim.move())))
    return;
  judge(Host(), unknown_ending(claim), claim.from(), claim.to());
  if (claim.has_move() && counts_moves()) intent_.add_counted_losses(~claim.move());
}

// The VMs that were on their way from it, and are not known to run.
std::vector<v1::Loss> Cell::losses_with(const std::string& dead) const {
  const Host* from = find_host(dead);
  std::vector<v1::Loss> losses;
  for (const v1::Claim& claim : intent_.claims()) {
    const std::string& vm = claim.vm().name();
    const Host* to = claim.from() == dead ? find_receiver(claim) : nullptr;
    if (claim.from() != dead || (to != nullptr && !has_arrived_stopped(claim, to)) ||
        (from != nullptr && from->explained.contains(vm)) ||
        std::ranges::count(losses, vm, &v1::Loss::vm) > 0)
      continue;
    losses.emplace_back().set_vm(vm);
    losses.back().set_unsure(to == nullptr);
    losses.back().set_arrived_stopped(to != nullptr);
    if (to != nullptr) losses.back().set_lost_by(to->name);
  }
  return losses;
}

void Cell::drop_claims(const std::function<bool(const v1::Claim&)>& is_void) {
  auto& claims = *intent_.mutable_claims();
  auto kept_end = std::remove_if(claims.begin(), claims.end(), is_void);
  if (kept_end == claims.end()) return;
  claims.erase(kept_end, claims.end());
  touch();
}

// Nobody will tell how its own moves have ended, or those to it that their sources do not know of.
void Cell::drop_claims_of_dead(const std::string& name) {
  drop_claims([&](const v1::Claim& claim) {
    if (claim.from() == name) {
      settle_for_dead_source(claim);
      return true;
    }
    if (claim.to() != name || is_told(claim, find_host(claim.from()))) return false;
    settle(claim);
    return true;
  });
}

// What follows from the operator's word is derived in each poll, so it does not matter who was
// silent when it was given.
void Cell::note_dead(const std::string& name) {
  auto& dead = *intent_.mutable_dead();
  if (!is_called_dead(intent_, name)) {
    *dead.Add() = name;
    if (dead.size() > kMostDead) dead.erase(dead.begin());
    touch();
  }
  tend_the_dead();
}

void Cell::tend_the_dead() {
  auto& dead = *intent_.mutable_dead();
  auto is_back = [&](const std::string& name) { return find_present(name).has_value(); };
  if (auto kept_end = std::remove_if(dead.begin(), dead.end(), is_back); kept_end != dead.end()) {
    dead.erase(kept_end, dead.end());
    touch();
  }
  for (v1::Claim& claim : *intent_.mutable_claims()) {
    const Host* to = find_host(claim.to());
    bool is_dead = is_called_dead(intent_, claim.to()) ||
                   (claim.to_is_dead() && !(is_arriving(claim, to) && to->present));
    if (is_dead == claim.to_is_dead()) continue;
    claim.set_to_is_dead(is_dead);
    touch();
  }
}

// This and the next go by one host's word, so they also do for a move that has no claim.
bool Cell::has_lost_its_destination(const v1::Migration& departure) const {
  const Host* to = find_host(departure.peer());
  if (is_disowned(departure, to)) return true;
  return std::ranges::any_of(intent_.dead(), [&](const std::string& name) {
    const Host* dead = find_host(name);
    bool is_its = name == departure.peer() || (dead && !to && dead->answers_to(departure.peer()));
    return is_its && depends_on_destination(departure, dead);
  });
}

bool Cell::has_lost_its_source(const v1::Migration& arrival) const {
  if (arrival.role() != v1::ROLE_DESTINATION || arrival.phase() < v1::PHASE_HANDOVER ||
      arrival.waiting_for().empty())
    return false;
  const Host* from = find_host(arrival.peer());
  if (from != nullptr && std::ranges::count(from->ended, digest_of(arrival), &Ended::digest) > 0)
    return false;
  // Until the handover the source can run the VM on, and forget that move.
  if (arrival.phase() == v1::PHASE_HANDOVER && from != nullptr && from->present &&
      from->find(arrival.vm()) != nullptr)
    return false;
  return is_called_dead(intent_, arrival.peer()) ||
         (from != nullptr && from->is_up_to_date() && !from->may_have_unseen_vms() &&
          !from->leaving.contains(arrival.vm()));
}

void Cell::tend_claims() {
  for (auto& [name, host] : hosts_) {
    if (now_ > host.heard + kLongSilence) host.leaving.clear();
  }
  for (v1::Claim& claim : *intent_.mutable_claims()) {
    if (note_identities(claim, find_host(claim.from()), find_host(claim.to()))) touch();
    if (claim.vm().managed()) follow_qemus_move(claim);
  }
  tend_the_dead();
  drop_claims([&](const v1::Claim& claim) {
    Host* from = find_host(claim.from());
    Host* to = find_host(claim.to());
    if (is_told(claim, from) || !is_over(claim, from, to, intent_.hosts().contains(claim.to())) ||
        awaits_destinations_word(claim))
      return false;
    if (to != nullptr) to->await_landing(vm_of(claim.vm(), policy_));
    settle(claim);
    return true;
  });
  for (auto& [name, host] : hosts_) {
    // What was said of one move is not to be taken for the next one's ending.
    auto is_spent = [&](const std::string& vm) {
      auto move = host.leaving.find(vm);
      if (move != host.leaving.end() && move->second.stage == Move::Stage::kUnderWay) return true;
      return std::ranges::none_of(intent_.claims(), [&](const v1::Claim& claim) {
        return claim.from() == name && claim.vm().name() == vm;
      });
    };
    std::erase_if(host.parted, is_spent);
    std::erase_if(host.explained, is_spent);
  }
  claim_moves_of_others();
  list_arrivals();
}

void Cell::list_arrivals() {
  for (auto& [name, host] : hosts_) host.arrivals.clear();
  for (auto& [name, host] : hosts_) {
    for (auto& [vm, move] : host.leaving) {
      Host* to = move.is_ordered() ? find_host(move.to) : nullptr;
      if (to == nullptr) continue;
      // A domain that is not attached goes by QEMU's own migration, which calls at no door.
      bool needs_no_door = move.vm.managed && move.vm.presence_id == 0 && to->find(vm) != nullptr;
      if (move.confirmed == kNever || !to->present || to->may_have_unseen_vms() ||
          to->is_receiving(vm) || to->find(vm) != nullptr)
        move.confirmed = now_;
      // We answer for a domain that we have ordered, and no door stops that.
      // From the handover on, this wait may be all that tells of a VM that runs nowhere.
      bool is_dormant = now_ > move.confirmed + kLongSilence && move.phase < v1::PHASE_HANDOVER &&
                        (!move.vm.managed || find_claim(name, vm, move.to) == nullptr);
      to->arrivals.push_back({.vm = move.vm,
                              .from = name,
                              .is_dormant = is_dormant,
                              .has_got_in = move.phase >= v1::PHASE_PRECOPY || needs_no_door});
    }
  }
  for (const v1::Claim& claim : intent_.claims()) {
    Host* from = find_host(claim.from());
    Host* to = find_host(claim.to());
    if (to == nullptr || is_told(claim, from)) continue;
    Instant since = from != nullptr ? std::max(began_, from->accounted) : began_;
    bool is_dormant = now_ > since + kLongSilence && !may_bring_a_domain(claim);
    to->arrivals.push_back({.vm = vm_of(claim.vm(), policy_),
                            .from = claim.from(),
                            .is_stray = true,
                            .is_dormant = is_dormant,
                            .has_got_in = claim.to_vmm() != 0});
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
