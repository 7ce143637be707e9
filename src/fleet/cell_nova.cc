// How a cell has Nova empty its hosts.
//
// Nova chooses where each domain goes, and the agents report those moves like any that somebody
// else has begun. The cell's own plans for such a VM are never ordered. They only hold room, so
// that a rollout takes no more hosts out than the others can make up for.

#include <xxhash.h>

#include <algorithm>

#include "fleet/cell.h"
#include "fleet/marks.h"
#include "fleet/nova_states.h"

namespace pageferry::fleet {
namespace {

using enum NovaEnding::Kind;
using enum NovaService::Status;

constexpr Duration kBetweenRounds = 1s;
// A region's list of services is long. Hosts that await nothing are looked at as rarely.
constexpr Duration kBetweenLists = 1min;
// Many hosts may have an obstacle, and a long round would hold up each grant.
constexpr Duration kBetweenLooksAtAnObstacle = 10s;
constexpr size_t kObstaclesInARound = 2;
constexpr const char* kNovasChoice = "a host of Nova's choice";

void note_pulse(NovaRecord::Pulse& pulse, const NovaHost& host) {
  const auto before = std::exchange(pulse.heartbeat, host.service.heartbeat);
  if (!host.service.is_up) {
    pulse.changes = 0;
  } else if (before && before != pulse.heartbeat && !host.was_changed) {
    ++pulse.changes;
  }
}

void note_answer(NovaRecord& record, const Result<NovaHost>& answer) {
  record.trouble = answer ? "" : answer.error().message;
  record.while_disabled.reset();
  if (!answer) return;
  record.service = answer->service;
  record.has_our_locks = std::ranges::any_of(answer->instances, &NovaInstance::is_locked_by_us);
  note_pulse(record.pulse, *answer);
  if (!record.service.stays_disabled()) return record.unplaced.clear();
  record.while_disabled = *answer;
  for (const NovaInstance& instance : answer->instances) {
    if (instance.status == "MIGRATING") record.moves.insert({instance.id, {instance.domain}});
  }
}

const NovaInstance* find_instance(const Host& host, const std::string& domain) {
  if (!host.nova || !host.nova->while_disabled) return nullptr;
  const std::vector<NovaInstance>& instances = host.nova->while_disabled->instances;
  auto found = std::ranges::find(instances, domain, &NovaInstance::domain);
  return found == instances.end() ? nullptr : &*found;
}

bool has_told_of_a_move(const Host& host, const std::string& domain, Instant since) {
  auto is_it = [&](const Ended& one) { return one.vm == domain && one.at >= since; };
  return std::ranges::any_of(host.ended, is_it) ||
         std::ranges::count(host.migrations, domain, &v1::Migration::vm) > 0;
}

}  // namespace

// A cordon has to reach Nova also for a host whose agent is down.
std::vector<Host*> Cell::hosts_for_nova() {
  std::vector<Host*> all;
  for (auto& [name, host] : hosts_) all.push_back(&host);
  for (auto& [name, host] : unheard_) all.push_back(&host);
  return all;
}

Host* Cell::find_for_nova(const std::string& name) {
  return unheard_.contains(name) ? &unheard_.at(name) : find_host(name);
}

const Host* Cell::find_for_nova(const std::string& name) const {
  return unheard_.contains(name) ? &unheard_.at(name) : find_host(name);
}

void Cell::list_unheard_hosts() {
  if (!policy_.asks_nova) return;
  std::erase_if(unheard_,
                [&](const auto& entry) { return !intent_.hosts().contains(entry.first); });
  for (const auto& [name, member] : intent_.hosts()) {
    if (!hosts_.contains(name) && !unheard_.contains(name))
      unheard_[name] = {.name = name, .certified_names = {member.nova_name()}};
  }
}

std::optional<NovaErrands> Cell::take_nova_errands() {
  if (!is_deciding() || (now_ < next_nova_round_ && wanted_nova_round_ <= nova_round_)) return {};
  ++nova_round_;
  NovaErrands errands{.term = term_, .lists_services = now_ >= next_nova_list_};
  std::vector<Host*> held;
  for (Host* host : hosts_for_nova()) {
    errands.lists_services |= !host->was_sought_at_nova;
    if (!host->nova || mark_of(intent_, host->name).version() > safe_) continue;
    if (has_errand_at_nova(*host)) {
      errands.hosts[host->name] = write_nova_errand(*host);
    } else if (!remark_of_nova(*host).empty() &&
               now_ >= host->nova->answered_at + kBetweenLooksAtAnObstacle) {
      held.push_back(host);
    }
  }
  std::ranges::sort(held, {}, [](const Host* host) { return host->nova->answered_at; });
  held.resize(std::min(held.size(), kObstaclesInARound));
  for (Host* host : held) errands.hosts[host->name] = write_nova_errand(*host);
  return errands;
}

// A host that this term has not heard has no boot id yet.
bool Cell::may_refuse_starts(const Host& host) const {
  const v1::Mark& mark = mark_of(intent_, host.name);
  return may_hold_grant(mark) && (host.facts.boot_id().empty() || !has_rebooted(mark, host));
}

bool Cell::has_errand_at_nova(const Host& host) const {
  const v1::Mark& mark = mark_of(intent_, host.name);
  const NovaRecord& record = *host.nova;
  if (!record.moves.empty() || !awaited_of_nova(host).empty()) return true;
  if (record.answered < record.drain_needs) return true;
  // A tenant may soft-delete a stopped instance at any time.
  if (may_refuse_starts(host) ? !record.while_disabled || !record.while_disabled->instances.empty()
                              : record.has_our_locks) {
    return true;
  }
  if (is_out(mark) && host.present &&
      (!host.is_empty() || record.question.is_open ||
       (record.obstacle.empty() && !record.waits.empty()))) {
    return true;
  }
  return !is_blank(mark) && now_ >= next_nova_list_;
}

NovaErrand Cell::write_nova_errand(Host& host) {
  const v1::Mark& mark = mark_of(intent_, host.name);
  NovaRecord& record = *host.nova;
  if (record.pulse.boot_id != host.facts.boot_id()) record.pulse = {host.facts.boot_id()};
  NovaErrand errand{.host = record.name, .locks = may_refuse_starts(host)};
  if (!is_blank(mark) || (host.present && !host.closed)) errand.disabled = !is_blank(mark);
  for (const auto& [id, move] : record.moves) errand.follow.push_back(id);
  // One move that stands still does not keep the others waiting.
  const int64_t most =
      policy_.nova_moves_per_host + (record.moves_getting_on() < std::ssize(record.moves) ? 1 : 0);
  while (may_start_moves(host) && std::ssize(record.moves) < most) {
    const NovaInstance* instance = next_nova_move(host);
    if (instance == nullptr) break;
    record.moves[instance->id] = {instance->domain, now_};
    errand.move.push_back(instance->id);
  }
  store_nova_record(host);
  return errand;
}

// Null if there is none to ask for. A rollout begins none for a host that it cannot reboot anyway.
const NovaInstance* Cell::next_nova_move(const Host& host) const {
  const NovaRecord& record = *host.nova;
  auto is_lasting = [](const auto& entry) { return entry.second.is_lasting; };
  if (may_give_turn_back(host) && std::ranges::any_of(record.waits, is_lasting)) return nullptr;
  for (const Vm& vm : host.vms) {
    const NovaInstance* instance = vm.is_novas ? find_instance(host, vm.name) : nullptr;
    if (instance == nullptr || instance->has_task || vm.state != v1::Vm::STATE_RUNNING) continue;
    if (!obstacle_at_nova(host, vm).empty() || host.is_resting(vm, now_)) continue;
    if (!record.moves.contains(instance->id)) return instance;
  }
  return nullptr;
}

// So a later planner learns how each move has ended, and finds a host that it has not heard.
void Cell::store_nova_record(const Host& host) {
  auto member = intent_.mutable_hosts()->find(host.name);
  if (member == intent_.hosts().end()) return;
  const NovaRecord& record = *host.nova;
  const std::string name = record.name != host.name ? record.name : "";
  auto& stored = *member->second.mutable_nova_moves();
  auto is_stored = [&](const auto& entry) { return stored.contains(entry.first); };
  if (member->second.nova_name() == name && stored.size() == record.moves.size() &&
      std::ranges::all_of(record.moves, is_stored)) {
    return;
  }
  member->second.set_nova_name(name);
  stored.clear();
  for (const auto& [id, move] : record.moves) stored[id] = move.domain;
  touch();
}

bool Cell::begin_nova_change(uint64_t term, const std::string& name, NovaChange change) {
  Host* host = term == term_ && is_deciding() ? find_for_nova(name) : nullptr;
  if (host == nullptr || !host->nova) return false;
  if (change == NovaChange::kLock || change == NovaChange::kUnlock)
    return may_refuse_starts(*host) == (change == NovaChange::kLock);
  const bool is_wanted = change == NovaChange::kMove
                             ? may_start_moves(*host)
                             : is_blank(mark_of(intent_, name)) == (change == NovaChange::kEnable);
  if (is_wanted) host->nova->changing = change;
  return is_wanted;
}

void Cell::end_nova_change(uint64_t term, const std::string& name) {
  Host* host = term == term_ ? find_for_nova(name) : nullptr;
  if (host != nullptr && host->nova) host->nova->changing.reset();
}

bool Cell::has_unwanted_nova_change() const {
  return std::ranges::any_of(hosts_, [&](const auto& entry) {
    const auto& [name, host] = entry;
    if (!host.nova) return false;
    return (host.nova->changing == NovaChange::kMove && !is_to_be_emptied(host)) ||
           (host.nova->changing == NovaChange::kEnable && !is_blank(mark_of(intent_, name)));
  });
}

std::string Cell::obstacle_at_nova(const Host& host, const Vm& vm) const {
  if (!vm.obstacle.empty()) return vm.obstacle;
  if (!host.is_hurried && postcopy_cap_of(intent_, host.name) != nullptr) return kNoCapForDomains;
  if (!host.nova) {
    return host.was_sought_at_nova ? "Nova has no compute host by a name in this one's certificate"
                                   : "";
  }
  if (!host.nova->while_disabled) return "";
  const NovaInstance* instance = find_instance(host, vm.name);
  if (instance == nullptr) return "Nova has no such instance on this host";
  if (instance->has_task && host.nova->has_obstacle_in(vm.name))
    return host.nova->waits.at(vm.name).why;
  if (instance->has_task || can_move(*instance)) return "";
  return fmt::format("Nova moves no instance that is in {}", instance->status);
}

// Empty unless the VM is Nova's, and is not expected to leave. No room is then held for it.
std::string Cell::why_nova_keeps(const Host& host, const Vm& vm) const {
  if (!vm.is_novas) return "";
  std::string obstacle = obstacle_at_nova(host, vm);
  bool is_unplaced = obstacle.empty() && host.nova && host.nova->unplaced.contains(vm.name);
  return is_unplaced ? host.nova->unplaced.at(vm.name) : obstacle;
}

// Nova's word replaces the placer's, since Nova may well find room where that has found none.
void Cell::note_obstacles_at_nova(Host& host) const {
  for (const Vm& vm : host.vms) {
    if (!vm.is_novas || vm.state != v1::Vm::STATE_RUNNING) continue;
    std::string obstacle = why_nova_keeps(host, vm);
    host.homeless.erase(vm.name);
    if (!obstacle.empty()) host.homeless[vm.name] = std::move(obstacle);
  }
}

void Cell::handle_nova_answers(const NovaAnswers& answers) {
  if (answers.term != term_) return;
  next_nova_round_ = now_ + kBetweenRounds;
  for (const auto& [name, answer] : answers.hosts) {
    // A host that has first reported meanwhile has yet to be sought again.
    if (Host* host = find_for_nova(name); host != nullptr && host->nova)
      handle_nova_answer(*host, answer, answers.endings.at(name));
  }
  const bool has_list = answers.services && *answers.services;
  if (answers.services) nova_trouble_ = has_list ? "" : answers.services->error().message;
  if (has_list) next_nova_list_ = now_ + kBetweenLists;
  for (Host* host : hosts_for_nova()) {
    if (has_list) note_nova_service(*host, **answers.services);
    host->awaits_nova_since =
        awaited_of_nova(*host).empty() ? kNever : std::min(host->awaits_nova_since, now_);
  }
}

void Cell::handle_nova_answer(Host& host, const Result<NovaHost>& answer,
                              const NovaEndings& endings) {
  NovaRecord& record = *host.nova;
  record.answered = nova_round_;
  record.answered_at = now_;
  record.changing.reset();
  for (auto move = record.moves.begin(); move != record.moves.end();) {
    auto ending = endings.find(move->first);
    bool is_over = ending != endings.end() && take_nova_ending(host, move->second, ending->second);
    move = is_over ? record.moves.erase(move) : std::next(move);
  }
  if (!answer && answer.error().message != record.trouble)
    news_.push_back(fmt::format("{}: {}", host.name, answer.error().message));
  const bool was_disabled = record.service.status == kDisabledByUs;
  note_answer(record, answer);
  if (answer && host.present) note_waits(host, *answer);
  store_nova_record(host);
  if (was_disabled && record.service.status == kEnabled) retry_unplaced_instances();
}

void Cell::note_nova_service(Host& host, const NovaServices& services) {
  auto found = services.find(host.name);
  for (const std::string& name : host.certified_names) {
    if (found == services.end()) found = services.find(name);
  }
  if (found != services.end() && found->second.status == kUnknown) return;
  host.was_sought_at_nova = true;
  // An instance that is on its way has to be followed to the end.
  if (found == services.end() && host.nova && !host.nova->moves.empty()) return;
  if (found == services.end()) return host.nova.reset();
  if (!host.nova || host.nova->name != found->first) {
    host.nova = {.name = found->first};
    if (auto member = intent_.hosts().find(host.name); member != intent_.hosts().end()) {
      for (const auto& [id, domain] : member->second.nova_moves()) host.nova->moves[id] = {domain};
    }
    store_nova_record(host);
  }
  host.nova->service = found->second;
}

// Returns false if the move has to be followed further.
bool Cell::take_nova_ending(Host& host, NovaRecord::Move& move, const NovaEnding& ending) {
  if (ending.kind == kCalledOff) return true;
  if (ending.is_cleaning_up) {
    move.cleans_up_since = std::min(move.cleans_up_since, now_);
    if (now_ < move.cleans_up_since + kTimeForNovaToCleanUp) return false;
  }
  if (ending.is_in_error) {
    raise_nova_alarm(host, move.domain,
                     fmt::format("Nova has left {} in ERROR after its move from {}: {}",
                                 move.domain, host.name, ending.reason),
                     /*is_news=*/true);
  } else if (std::string why = ending.kind == kFailed ? wrong_record_of(host, move.domain) : "";
             !why.empty()) {
    tell_of_wrong_record(host, move.domain, why);
  }
  host.nova->unplaced.erase(move.domain);
  if (!move.asked || ending.kind == kDeleted) return true;
  if (ending.kind == kNotBegun) {
    // Otherwise Nova has yet to be asked with the host that has come back.
    if (*move.asked < nova_room_grew_) return true;
    host.nova->unplaced[move.domain] = ending.reason;
  }
  auto setback = host.setbacks.find(move.domain);
  bool has_setback = setback != host.setbacks.end() && setback->second.retry > *move.asked;
  if (ending.kind != kMoved && !has_setback)
    note_setback(host, move.domain, kNovasChoice, ending.reason);
  // An agent tells of no move that has failed before libvirt began it, or that is a plain QEMU's.
  if (ending.kind != kNotBegun && !has_told_of_a_move(host, move.domain, *move.asked)) {
    count_untold_move(ending.kind == kFailed, fmt::format("{} from {}", move.domain, host.name),
                      ending.reason);
  }
  return true;
}

// For what an operator has to put right in Nova. It pauses a rollout, and fails a drain.
void Cell::raise_nova_alarm(const Host& from, const std::string& domain, const std::string& why,
                            bool is_news) {
  if (is_news) news_.push_back(why);
  if (is_news && counts_moves()) tell_of_fate(why);
  v1::Loss harm;
  harm.set_vm(domain);
  harm.set_unsure(true);
  harm.set_wrong_in_nova(why);
  list_harm(from.name, harm);
}

// Each answer shows it again, and a rollout is paused for it only once.
void Cell::tell_of_wrong_record(const Host& from, const std::string& domain,
                                const std::string& why) {
  const auto seed = static_cast<uint32_t>(intent_.rollout().started_unix_ms());
  raise_nova_alarm(from, domain, why, is_first_alarm(XXH32(why.data(), why.size(), seed)));
}

void Cell::retry_unplaced_instances() {
  nova_room_grew_ = now_;
  for (auto& [name, host] : hosts_) {
    if (!host.nova) continue;
    for (const auto& [domain, why] : std::exchange(host.nova->unplaced, {})) {
      host.setbacks.erase(domain);
      host.homeless.erase(domain);
    }
  }
}

}  // namespace pageferry::fleet
