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

constexpr Duration kBetweenRounds = 2s;
// A region's list of services is long. Hosts that await nothing are looked at as rarely.
constexpr Duration kBetweenLists = 1min;
constexpr const char* kNovasChoice = "a host of Nova's choice";

void note_service(Host& host, const NovaServices& services) {
  auto found = services.find(host.name);
  for (const std::string& name : host.certified_names) {
    if (found == services.end()) found = services.find(name);
  }
  if (found == services.end()) return host.nova.reset();
  if (!host.nova || host.nova->name != found->first) host.nova = {.name = found->first};
  host.nova->service = found->second;
}

void note_answer(NovaRecord& record, const Result<NovaHost>& answer) {
  record.trouble = answer ? "" : answer.error().message;
  record.instances.reset();
  if (!answer) return;
  record.service = answer->service;
  if (!record.service.stays_disabled()) return;
  record.instances = answer->instances;
  for (const NovaInstance& instance : answer->instances) {
    if (instance.status == "MIGRATING") record.moves.insert({instance.id, {instance.domain}});
  }
}

const NovaInstance* find_instance(const Host& host, const std::string& domain) {
  if (!host.nova || !host.nova->instances) return nullptr;
  auto found = std::ranges::find(*host.nova->instances, domain, &NovaInstance::domain);
  return found == host.nova->instances->end() ? nullptr : &*found;
}

}  // namespace

std::optional<NovaErrands> Cell::take_nova_errands() {
  if (!is_deciding() || now_ < next_nova_round_) return {};
  NovaErrands errands{.term = term_, .lists_services = now_ >= next_nova_list_};
  for (auto& [name, host] : hosts_) {
    errands.lists_services |= !host.was_sought_at_nova;
    const v1::Mark& mark = mark_of(intent_, name);
    if (!host.nova || mark.version() > safe_) continue;
    NovaRecord& record = *host.nova;
    bool is_due =
        !record.moves.empty() || !awaited_of_nova(host).empty() ||
        (is_out(mark) && !host.is_empty()) ||
        (is_blank(mark) ? host.present && !record.service.is_up : now_ >= next_nova_list_);
    if (!is_due) continue;

    NovaErrand& errand = errands.hosts[name] = {.host = record.name};
    if (!is_blank(mark) || (host.present && !host.closed)) errand.disabled = !is_blank(mark);
    for (const auto& [id, move] : record.moves) errand.follow.push_back(id);
    if (may_start_moves(host)) errand.move = choose_nova_moves(host, record);
  }
  return errands;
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
  if (!host.nova->instances) return "";
  const NovaInstance* instance = find_instance(host, vm.name);
  if (instance == nullptr) return "Nova has no such instance on this host";
  bool may_move =
      instance->has_task || instance->status == "ACTIVE" || instance->status == "PAUSED";
  return may_move ? "" : fmt::format("Nova moves no instance that is in {}", instance->status);
}

// Nova may well find room where the placer has found none.
void Cell::note_obstacles_at_nova(Host& host) const {
  for (const Vm& vm : host.vms) {
    if (!vm.is_novas || vm.state != v1::Vm::STATE_RUNNING) continue;
    std::string obstacle = obstacle_at_nova(host, vm);
    host.homeless.erase(vm.name);
    if (!obstacle.empty()) host.homeless[vm.name] = std::move(obstacle);
  }
}

void Cell::handle_nova_answers(const NovaAnswers& answers) {
  if (answers.term != term_) return;
  next_nova_round_ = now_ + kBetweenRounds;
  if (answers.services) nova_trouble_ = *answers.services ? "" : answers.services->error().message;
  if (answers.services && *answers.services) {
    next_nova_list_ = now_ + kBetweenLists;
    for (auto& [name, host] : hosts_) {
      note_service(host, **answers.services);
      host.was_sought_at_nova = true;
    }
  }
  for (const auto& [name, answer] : answers.hosts) {
    Host& host = hosts_.at(name);
    if (!host.nova) continue;
    std::erase_if(host.nova->moves, [&](const auto& entry) {
      auto ending = answers.endings.find(entry.first);
      if (ending != answers.endings.end()) handle_nova_ending(host, entry.second, ending->second);
      return ending != answers.endings.end();
    });
    if (!answer && answer.error().message != host.nova->trouble)
      news_.push_back(fmt::format("{}: {}", name, answer.error().message));
    note_answer(*host.nova, answer);
  }
}

// An agent reports no move that Nova has refused, nor one by QEMU's own migration.
void Cell::handle_nova_ending(Host& host, const NovaRecord::Move& move, const NovaEnding& ending) {
  if (ending.is_in_error) {
    std::string why = fmt::format("Nova has left {} in ERROR after its move from {}: {}",
                                  move.domain, host.name, ending.reason);
    news_.push_back(why);
    if (counts_moves()) tell_of_fate(why);
  }
  auto tells_of_it = [&](const Ended& one) {
    return one.vm == move.domain && one.at >= move.asked;
  };
  if (!move.asked || std::ranges::any_of(host.ended, tells_of_it) ||
      std::ranges::count(host.migrations, move.domain, &v1::Migration::vm) > 0) {
    return;
  }
  Ending told{
      .move = {.vm = {.name = move.domain}, .to = kNovasChoice}, .at = now_, .began = *move.asked};
  told.migration.set_vm(move.domain);
  told.migration.set_role(v1::ROLE_SOURCE);
  told.migration.set_peer(kNovasChoice);
  told.migration.set_outcome(ending.outcome);
  told.migration.set_reason(ending.reason);
  handle_ending(host, told);
  host.unjudged.push_back(std::move(told));
}

// The source's nova-compute moves Nova's record only after the domain has gone. A reboot in between
// would leave the record here, where a hard reboot of the instance starts a second copy.
std::string Cell::awaited_of_nova(const Host& host) const {
  const v1::Mark& mark = mark_of(intent_, host.name);
  if (!host.nova) {
    if (!policy_.asks_nova || host.was_sought_at_nova || is_blank(mark)) return "";
    return nova_trouble_.empty() ? "Nova has yet to answer" : nova_trouble_;
  }
  const NovaRecord& record = *host.nova;
  if (is_blank(mark) && record.service.status != NovaService::Status::kDisabledByUs) return "";
  if (!record.trouble.empty()) return record.trouble;
  if (is_blank(mark)) return "Nova has yet to enable it";
  if (!record.service.stays_disabled() || !record.instances) return "Nova has yet to disable it";
  if (!is_out(mark) || !host.is_empty()) return "";
  if (!record.moves.empty())
    return fmt::format("Nova has yet to finish the move of {}",
                       record.moves.begin()->second.domain);
  for (const NovaInstance& instance : *record.instances) {
    if (instance.has_task || instance.is_powered)
      return fmt::format("Nova still has {} there, as {}", instance.id, instance.status);
  }
  return "";
}

}  // namespace pageferry::fleet
