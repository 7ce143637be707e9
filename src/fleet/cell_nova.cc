// How a cell has Nova empty its hosts.
//
// Nova chooses where each domain goes, and the agents report those moves like any that somebody
// else has begun. The cell's own plans for such a VM are never ordered. They only hold room, so
// that a rollout takes no more hosts out than the others can make up for.

#include <algorithm>

#include "fleet/cell.h"
#include "fleet/marks.h"

namespace pageferry::fleet {
namespace {

using enum NovaEnding::Kind;
using enum NovaService::Status;

constexpr Duration kBetweenRounds = 1s;
// A region's list of services is long. Hosts that await nothing are looked at as rarely.
constexpr Duration kBetweenLists = 1min;
// A nova-compute that is killed after the instance has moved leaves its migration open for good.
constexpr Duration kTimeToCleanUp = 2min;
// An upgraded nova-compute writes its new version once while it starts, and may yet die.
constexpr int kChangesThatProveAHeartbeat = 2;
constexpr const char* kNovasChoice = "a host of Nova's choice";

void note_service(Host& host, const NovaServices& services) {
  auto found = services.find(host.name);
  for (const std::string& name : host.certified_names) {
    if (found == services.end()) found = services.find(name);
  }
  // An instance that is on its way has to be followed to the end.
  if (found == services.end() && host.nova && !host.nova->moves.empty()) return;
  if (found == services.end()) return host.nova.reset();
  if (!host.nova || host.nova->name != found->first) host.nova = {.name = found->first};
  host.nova->service = found->second;
}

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

// What Nova has yet to do for a disabled host that has no VM, or nothing.
std::string unfinished_work(const NovaRecord& record) {
  if (!record.moves.empty())
    return "Nova has yet to finish the move of " + record.moves.begin()->second.domain;
  if (!record.while_disabled->arriving.empty())
    return fmt::format("Nova is moving {} to it", record.while_disabled->arriving.front());
  for (const NovaInstance& instance : record.while_disabled->instances) {
    if (instance.has_task || instance.is_powered)
      return fmt::format("Nova still has {} there, as {}", instance.id, instance.status);
  }
  return "";
}

bool has_told_of_a_move(const Host& host, const std::string& domain, Instant since) {
  auto is_it = [&](const Ended& one) { return one.vm == domain && one.at >= since; };
  return std::ranges::any_of(host.ended, is_it) ||
         std::ranges::count(host.migrations, domain, &v1::Migration::vm) > 0;
}

// What an operator has to put right in Nova after that ending, if anything.
std::string alarm_of(const Hosts& hosts, const Host& host, const NovaRecord::Move& move,
                     const NovaEnding& ending) {
  if (ending.is_in_error) {
    return fmt::format("Nova has left {} in ERROR after its move from {}: {}", move.domain,
                       host.name, ending.reason);
  }
  // So it is if the source's nova-compute dies at the end of a move.
  if (ending.kind != kFailed || host.find(move.domain) != nullptr) return "";
  for (const auto& [name, other] : hosts) {
    if (other.find(move.domain) != nullptr)
      return fmt::format("Nova still has {} on {}, but it is on {}", move.domain, host.name, name);
  }
  return "";
}

}  // namespace

std::optional<NovaErrands> Cell::take_nova_errands() {
  if (!is_deciding() || now_ < next_nova_round_) return {};
  NovaErrands errands{.term = term_, .lists_services = now_ >= next_nova_list_};
  for (auto& [name, host] : hosts_) {
    errands.lists_services |= !host.was_sought_at_nova;
    const v1::Mark& mark = mark_of(intent_, name);
    if (!host.nova || mark.version() > safe_ || !has_errand_at_nova(host)) continue;

    NovaRecord& record = *host.nova;
    if (record.pulse.boot_id != host.facts.boot_id()) record.pulse = {host.facts.boot_id()};
    NovaErrand& errand = errands.hosts[name] = {.host = record.name};
    if (!is_blank(mark) || (host.present && !host.closed)) errand.disabled = !is_blank(mark);
    for (const auto& [id, move] : record.moves) errand.follow.push_back(id);
    if (may_start_moves(host)) errand.move = choose_nova_moves(host, record);
  }
  return errands;
}

bool Cell::has_errand_at_nova(const Host& host) const {
  const v1::Mark& mark = mark_of(intent_, host.name);
  if (!host.nova->moves.empty() || !awaited_of_nova(host).empty()) return true;
  if (is_out(mark) && host.present && !host.is_empty()) return true;
  return !is_blank(mark) && now_ >= next_nova_list_;
}

std::vector<std::string> Cell::choose_nova_moves(const Host& host, NovaRecord& record) const {
  std::vector<std::string> chosen;
  for (const Vm& vm : host.vms) {
    if (std::ssize(record.moves) >= policy_.nova_moves_per_host) break;
    const NovaInstance* instance = vm.is_novas ? find_instance(host, vm.name) : nullptr;
    if (instance == nullptr || instance->has_task || vm.state != v1::Vm::STATE_RUNNING) continue;
    if (!obstacle_at_nova(host, vm).empty() || host.is_resting(vm, now_)) continue;
    if (record.moves.insert({instance->id, {vm.name, now_}}).second) chosen.push_back(instance->id);
  }
  return chosen;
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
  bool may_move =
      instance->has_task || instance->status == "ACTIVE" || instance->status == "PAUSED";
  return may_move ? "" : fmt::format("Nova moves no instance that is in {}", instance->status);
}

// Nova's word replaces the placer's, since Nova may well find room where that has found none.
void Cell::note_obstacles_at_nova(Host& host) const {
  for (const Vm& vm : host.vms) {
    if (!vm.is_novas || vm.state != v1::Vm::STATE_RUNNING) continue;
    std::string obstacle = obstacle_at_nova(host, vm);
    if (obstacle.empty() && host.nova && host.nova->unplaced.contains(vm.name))
      obstacle = host.nova->unplaced.at(vm.name);
    host.homeless.erase(vm.name);
    if (!obstacle.empty()) host.homeless[vm.name] = std::move(obstacle);
  }
}

void Cell::handle_nova_answers(const NovaAnswers& answers) {
  if (answers.term != term_) return;
  next_nova_round_ = now_ + kBetweenRounds;
  for (const auto& [name, answer] : answers.hosts) {
    Host& host = hosts_.at(name);
    NovaRecord& record = *host.nova;
    const NovaEndings& endings = answers.endings.at(name);
    for (auto move = record.moves.begin(); move != record.moves.end();) {
      auto ending = endings.find(move->first);
      bool is_over =
          ending != endings.end() && take_nova_ending(host, move->second, ending->second);
      move = is_over ? record.moves.erase(move) : std::next(move);
    }
    if (!answer && answer.error().message != record.trouble)
      news_.push_back(fmt::format("{}: {}", name, answer.error().message));
    const bool was_disabled = record.service.status == kDisabledByUs;
    note_answer(record, answer);
    if (was_disabled && record.service.status == kEnabled) retry_unplaced_instances();
  }
  if (!answers.services) return;
  nova_trouble_ = *answers.services ? "" : answers.services->error().message;
  if (!*answers.services) return;
  next_nova_list_ = now_ + kBetweenLists;
  for (auto& [name, host] : hosts_) {
    note_service(host, **answers.services);
    host.was_sought_at_nova = true;
  }
}

// Returns false if the move has to be followed further.
bool Cell::take_nova_ending(Host& host, NovaRecord::Move& move, const NovaEnding& ending) {
  if (ending.is_cleaning_up) {
    move.cleans_up_since = std::min(move.cleans_up_since, now_);
    if (now_ < move.cleans_up_since + kTimeToCleanUp) return false;
  }
  if (std::string why = alarm_of(hosts_, host, move, ending); !why.empty()) {
    news_.push_back(why);
    if (counts_moves()) tell_of_fate(why);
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

// Server groups and Nova's other filters can leave two hosts that each need the other for an
// instance. One of them then gives its turn back, once, and gets the next when no other is moving.
void Cell::yield_a_turn_to_nova() {
  auto has_turn = [](const auto& entry) { return entry.second.turn(); };
  if (has_turn_in_progress() || std::ranges::count_if(intent_.marks(), has_turn) < 2) return;
  for (auto& [name, host] : hosts_) {
    v1::Mark mark = mark_of(intent_, name);
    if (!host.nova || host.nova->unplaced.empty() || has_yielded(host) || !mark.turn() ||
        mark.cordoned() || may_hold_grant(mark) || !awaits_rollout(intent_, name))
      continue;
    host.nova->yielded_in = intent_.rollout().started_unix_ms();
    mark.clear_turn();
    set_mark(name, mark);
    return news_.push_back(name +
                           " gives its turn back, since Nova needs more hosts to choose from");
  }
}

bool Cell::has_yielded(const Host& host) const {
  return host.nova && host.nova->yielded_in != 0 &&
         host.nova->yielded_in == intent_.rollout().started_unix_ms();
}

bool Cell::is_about_to_be_enabled(const Host& host) const {
  return host.present && host.nova && host.nova->service.status == kDisabledByUs &&
         is_blank(mark_of(intent_, host.name));
}

// The source's nova-compute moves Nova's record only after the domain has gone. A reboot in between
// would leave the record here, where a hard reboot of the instance starts a second copy.
//
// A host stays out after its reboot until its nova-compute runs. So Nova sends it nothing too
// early, and a patch that breaks nova-compute reaches no more hosts than may be out at once.
std::string Cell::awaited_of_nova(const Host& host) const {
  const v1::Mark& mark = mark_of(intent_, host.name);
  if (!host.nova) {
    if (!policy_.asks_nova || host.was_sought_at_nova || is_blank(mark)) return "";
    return nova_trouble_.empty() ? "Nova has yet to answer" : nova_trouble_;
  }
  const NovaRecord& record = *host.nova;
  if (is_blank(mark) && !is_about_to_be_enabled(host)) return "";
  if (!record.trouble.empty()) return record.trouble;
  if (is_blank(mark)) return "Nova has yet to enable it";
  if (!record.service.stays_disabled() || !record.while_disabled)
    return "Nova has yet to disable it";
  if (has_rebooted(mark, host)) {
    bool is_running = record.pulse.boot_id == host.facts.boot_id() &&
                      record.pulse.changes >= kChangesThatProveAHeartbeat;
    bool is_wanted = record.service.status == kDisabledByUs;
    return is_wanted && !is_running ? "its nova-compute has yet to report since the reboot" : "";
  }
  return is_out(mark) && host.is_empty() ? unfinished_work(record) : "";
}

}  // namespace pageferry::fleet
