// How Nova holds a host up: its drain, its grant, its turn and its return to service.

#include <algorithm>

#include "fleet/cell.h"
#include "fleet/marks.h"
#include "fleet/nova_states.h"

namespace pageferry::fleet {
namespace {

using enum NovaHold::Kind;
using enum NovaService::Status;

// An upgraded nova-compute writes its new version once while it starts, and may yet die.
constexpr int kChangesThatProveAHeartbeat = 2;
// Hosts that take turns in vain may move the same instances each time, so they do it ever less
// often.
constexpr Duration kLongestRest = 1h;
// A request waits for 3 s, and the packaged reboot agent then pauses for 5.
constexpr Duration kMostBetweenRequests = 15s;
// Its own request uses a last look at once. This is for the next, if that client has given up.
constexpr Duration kLifeOfALastLook = 1s;
// Nova writes a migration's progress down every 5 s.
constexpr Duration kMostTimeWithoutProgress = 5min;
constexpr const char* kNoAnswerYet = "Nova has yet to answer";

bool has_domain(const Host& host, const std::string& domain) {
  return host.find(domain) != nullptr;
}

// A move that the host's agent reports has a status and limits of its own.
void note_progress(Host& host, const NovaHost& answer, Instant now) {
  const auto before = std::exchange(host.nova->progress, {});
  for (const NovaMigration& m : answer.migrations) {
    if (!is_copying(m)) continue;
    const auto was = before.find(m.instance.id);
    const bool stands_still =
        was != before.end() && was->second.updated_at == m.updated_at &&
        std::ranges::count(host.migrations, m.instance.domain, &v1::Migration::vm) == 0;
    host.nova->progress.insert(
        {m.instance.id, {m.updated_at, stands_still ? was->second.at : now}});
  }
}

// Whether libvirt is copying that instance, or another that it waits for.
bool is_getting_on(const Host& host, const NovaHost& answer, const NovaInstance& instance) {
  auto is_copied = [&](const NovaMigration& m) {
    return answer.service.is_up && is_copying(m) && m.instance.has_task &&
           (m.is_incoming || has_domain(host, m.instance.domain)) &&
           host.nova->answered_at <=
               host.nova->progress.at(m.instance.id).at + kMostTimeWithoutProgress;
  };
  auto own = std::ranges::find(answer.migrations, instance.id,
                               [](const NovaMigration& m) { return m.instance.id; });
  if (own == answer.migrations.end()) return false;
  return own->status == "queued" ? std::ranges::any_of(answer.migrations, is_copied)
                                 : is_copied(*own);
}

// What keeps a disabled host that has no VM from counting as drained, or from its grant.
// A host that has its grant refuses starts until it has rebooted. So the reboot does not wait for
// an instance that only such a refusal could harm: waiting would prolong the danger.
enum class Goal { kDrain, kGrant, kReboot };

std::string work_on(std::span<const NovaInstance> instances, const NovaService& service,
                    Goal goal) {
  for (const NovaInstance& instance : instances) {
    // The patch may have stopped nova-compute, which then takes that task only after the reboot.
    if (goal == Goal::kReboot && !service.is_up && is_off(instance)) continue;
    NovaHold hold = hold_of(instance);
    if (hold.kind != kNone && (hold.kind != kOnlyTheGrant || goal == Goal::kGrant)) return hold.why;
  }
  return "";
}

std::string unfinished_work(const NovaRecord& record, Goal goal) {
  for (const auto& [domain, wait] : record.waits) {
    if (wait.is_elsewhere && wait.is_lasting) return wait.why;
  }
  if (!record.moves.empty())
    return "Nova has yet to finish the move of " + record.moves.begin()->second.domain;
  const NovaHost& answer = *record.while_disabled;
  for (const NovaMigration& migration : answer.migrations) {
    if (goal == Goal::kReboot && is_resize_of_a_stopped_instance(migration)) continue;
    if (NovaHold hold = hold_of(migration); hold.kind != kNone) return hold.why;
  }
  return work_on(answer.instances, answer.service, goal);
}

Goal goal_of(const v1::Mark& mark) {
  return mark.granted_boot().empty() || mark.untold() ? Goal::kGrant : Goal::kReboot;
}

}  // namespace

// Nova's record stays behind if a nova-compute dies at the end of a move.
std::string Cell::wrong_record_of(const Host& host, const std::string& domain) const {
  if (!host.present || has_domain(host, domain)) return "";
  for (const auto& [name, other] : hosts_) {
    if (other.present && has_domain(other, domain))
      return fmt::format("Nova still has {} on {}, but it is on {}", domain, host.name, name);
  }
  return "";
}

// Reports are newer than the answer, so a move that has ended in between looks like a wrong record.
// That is why a wait counts as an obstacle only once a second answer has shown it.
void Cell::note_waits(Host& host, const NovaHost& answer) {
  NovaRecord& record = *host.nova;
  const auto before = std::exchange(record.waits, {});
  record.obstacle.clear();
  note_progress(host, answer, now_);
  auto note = [&](const std::string& domain, const NovaHold& hold, bool is_elsewhere = false) {
    if (hold.kind == kNone || record.waits.contains(domain)) return;
    const auto was = before.find(domain);
    NovaRecord::Wait& wait =
        record.waits[domain] = {.since = was != before.end() ? was->second.since : now_,
                                .is_lasting = hold.kind != kForNow,
                                .is_elsewhere = is_elsewhere,
                                .why = hold.why};
    if (was == before.end()) return;
    wait.is_obstacle =
        (wait.is_lasting && was->second.is_lasting) || now_ > wait.since + patience();
    if (wait.is_obstacle && !wait.is_lasting) wait.why += ", and has been so for too long";
    if (wait.is_obstacle && record.obstacle.empty()) record.obstacle = wait.why;
    if (is_elsewhere && was->second.is_elsewhere &&
        (wait.is_lasting ? wait.is_obstacle : now_ > wait.since + kTimeForNovaToCleanUp) &&
        (is_out(mark_of(intent_, host.name)) || !record.moves.empty())) {
      tell_of_wrong_record(host, domain, hold.why);
    }
  };
  for (const NovaInstance& instance : answer.instances) {
    if (is_getting_on(host, answer, instance)) continue;
    if (std::string why = wrong_record_of(host, instance.domain); !why.empty()) {
      note(instance.domain, {instance.has_task ? kForNow : kLasting, why}, true);
    } else if (instance.has_task || !can_move(instance) || !has_domain(host, instance.domain)) {
      note(instance.domain, hold_of(instance));
    }
  }
  for (const NovaMigration& migration : answer.migrations) {
    if (!is_getting_on(host, answer, migration.instance))
      note(migration.instance.domain, hold_of(migration));
  }
  for (const Vm& vm : host.vms) {
    if (!vm.is_novas || vm.state != v1::Vm::STATE_RUNNING) continue;
    auto instance = std::ranges::find(answer.instances, vm.name, &NovaInstance::domain);
    if (instance == answer.instances.end() || is_off(*instance))
      note(vm.name, {kForNow, fmt::format("Nova does not have {} as running there", vm.name)});
  }
}

// The source's nova-compute moves Nova's record only after the domain has gone. A reboot in between
// would leave the record here, where a hard reboot of the instance starts a second copy.
//
// A host stays out after its reboot until its nova-compute runs. So Nova sends it nothing too
// early, and a patch that breaks nova-compute reaches no more hosts than may be out at once.
std::string Cell::awaited_of_nova(const Host& host) const {
  const v1::Mark& mark = mark_of(intent_, host.name);
  if (!host.nova) {
    if (!policy_.asks_nova || host.was_sought_at_nova) return "";
    if (!nova_trouble_.empty()) return nova_trouble_;
    return is_blank(mark) && !is_active(intent_.rollout()) ? "" : kNoAnswerYet;
  }
  const NovaRecord& record = *host.nova;
  if (is_blank(mark) && !is_about_to_be_enabled(host)) return "";
  if (!record.trouble.empty()) return record.trouble;
  if (is_blank(mark)) return "Nova has yet to enable it";
  if (!record.service.stays_disabled() || !record.while_disabled)
    return "Nova has yet to disable it";
  if (has_rebooted(mark, host)) {
    if (record.has_our_locks) return "Nova has yet to unlock its instances";
    bool is_running = record.pulse.boot_id == host.facts.boot_id() &&
                      record.pulse.changes >= kChangesThatProveAHeartbeat;
    bool is_wanted = record.service.status == kDisabledByUs;
    return is_wanted && !is_running ? "its nova-compute has yet to report since the reboot" : "";
  }
  if (!is_out(mark) || !host.present || !host.is_empty()) return "";
  std::string work =
      unfinished_work(record, goal_of(mark) == Goal::kReboot ? Goal::kReboot : Goal::kDrain);
  return work.empty() && record.answered < record.drain_needs ? kNoAnswerYet : work;
}

// Also what keeps a host only from its grant or its turn.
std::string Cell::remark_of_nova(const Host& host) const {
  std::string awaited = awaited_of_nova(host);
  if (!awaited.empty() || !host.nova) return awaited;
  const v1::Mark& mark = mark_of(intent_, host.name);
  const bool is_wanted = is_out(mark) ? !has_rebooted(mark, host)
                                      : !mark.cordoned() && awaits_rollout(intent_, host.name);
  return is_wanted ? host.nova->obstacle : "";
}

void Cell::ask_nova_about(const std::string& name) {
  Host* host = find_host(name);
  if (host != nullptr && host->nova && host->nova->while_disabled && host->is_empty())
    host->nova->drain_needs = wanted_nova_round_ = nova_round_ + 1;
}

bool Cell::has_nova_answered(const std::string& name) const {
  const Host* host = find_host(name);
  return host == nullptr || !host->nova || host->nova->answered >= host->nova->drain_needs;
}

// A request needs an errand that has begun after it. A slow Nova outlasts each request, so one that
// follows an unanswered one makes do with an errand that began after that. The errand must end
// after this request, unless its end and the last request are both recent: that request then could
// not use it.
Result<bool> Cell::check_nova_lets_reboot(Host& host, uint64_t ticket) {
  std::string wait = awaited_of_nova(host);
  if (host.nova) {
    NovaRecord& record = *host.nova;
    NovaRecord::Question& question = record.question;
    if (wait.empty() && question.ticket < ticket) {
      if (!question.is_open) question.round = nova_round_ + 1;
      if (now_ > std::min(question.asked_at, record.answered_at) + kMostBetweenRequests)
        question.round = std::max(question.round, record.answered + 1);
      wanted_nova_round_ = std::max(wanted_nova_round_, question.round);
      question = {ticket, question.round, now_, true};
    }
    if (wait.empty() && record.answered < question.round) return false;
    if (wait.empty()) wait = unfinished_work(record, goal_of(mark_of(intent_, host.name)));
    if (!wait.empty()) question.is_open = false;
  }
  if (!wait.empty()) return fail(Error::Kind::kRefused, "{}", wait);
  return true;
}

// A round of errands may have taken long, and a tenant can begin a task on a stopped instance at
// any time. So a host that still has instances is told yes only as Nova lists them once more.
Result<bool> Cell::check_last_look(Host& host) {
  if (!host.nova) return true;
  NovaRecord& record = *host.nova;
  NovaRecord::LastLook& look = record.last_look;
  std::string work;
  if (record.while_disabled && !record.while_disabled->instances.empty()) {
    look.is_wanted = !look.ended || now_ > *look.ended + kLifeOfALastLook;
    if (look.is_wanted) return false;
    look.ended.reset();
    work = look.instances ? work_on(*look.instances, record.service, Goal::kReboot)
                          : look.instances.error().message;
  }
  record.question.is_open = false;
  if (!work.empty()) return fail(Error::Kind::kRefused, "{}", work);
  return true;
}

std::optional<NovaLastLook> Cell::take_last_look(const std::string& name) {
  Host* host = find_host(name);
  if (host == nullptr || !host->nova || !host->nova->while_disabled) return std::nullopt;
  NovaRecord::LastLook& look = host->nova->last_look;
  if (!std::exchange(look.is_wanted, false) || std::exchange(look.is_under_way, true))
    return std::nullopt;
  return NovaLastLook{host->nova->name, host->nova->while_disabled->instances.size()};
}

void Cell::handle_last_look(const std::string& name, Result<std::vector<NovaInstance>> instances) {
  if (Host* host = find_host(name); host != nullptr && host->nova)
    host->nova->last_look = {.ended = now_, .instances = std::move(instances)};
}

bool Cell::is_about_to_be_enabled(const Host& host) const {
  return host.present && host.nova && host.nova->service.status == kDisabledByUs &&
         is_blank(mark_of(intent_, host.name));
}

// The hosts that are in service for us, and that Nova is not known to have been given back.
std::vector<const Host*> Cell::hosts_owed_to_nova() const {
  std::vector<const Host*> owed;
  if (!policy_.asks_nova) return owed;
  for (const auto& [name, member] : intent_.hosts()) {
    if (!is_blank(mark_of(intent_, name)) || is_called_dead(intent_, name)) continue;
    const Host* host = find_for_nova(name);
    if (host != nullptr &&
        (!host->was_sought_at_nova || (host->nova && host->nova->service.status == kDisabledByUs)))
      owed.push_back(host);
  }
  return owed;
}

bool Cell::is_held_up_by_nova(const Host& host) const {
  return host.awaits_nova_since < now_ - patience() ||
         (host.nova && !host.nova->obstacle.empty() && !remark_of_nova(host).empty());
}

bool Cell::may_give_turn_back(const Host& host) const {
  const v1::Mark& mark = mark_of(intent_, host.name);
  return host.nova && mark.turn() && !mark.cordoned() && !may_hold_grant(mark) &&
         awaits_rollout(intent_, host.name);
}

void Cell::give_turn_back(const Host& host, std::string_view why) {
  v1::Mark mark = mark_of(intent_, host.name);
  mark.clear_turn();
  set_mark(host.name, mark);
  news_.push_back(fmt::format("{} gives its turn back, since {}", host.name, why));
}

// Such a host returns to service, and gets another turn once its obstacle has gone.
void Cell::take_turns_from_held_hosts() {
  for (const auto& [name, host] : hosts_) {
    if (!may_give_turn_back(host) || host.nova->obstacle.empty()) continue;
    if (host.nova->moves_getting_on() == 0 && next_nova_move(host) == nullptr)
      give_turn_back(host, host.nova->obstacle);
  }
}

void Cell::yield_turn(Host& host, std::string_view why) {
  host.nova->rest = has_yielded(host) ? std::min(2 * host.nova->rest, kLongestRest) : patience();
  host.nova->yielded_in = intent_.rollout().started_unix_ms();
  host.nova->yielded_at = now_;
  give_turn_back(host, why);
}

// Server groups and Nova's other filters can leave two hosts that each need the other for an
// instance. One of them then gives its turn back, once, and gets the next when no other is moving.
void Cell::yield_a_turn_to_nova() {
  auto has_turn = [](const auto& entry) { return entry.second.turn(); };
  if (has_turn_in_progress() || std::ranges::count_if(intent_.marks(), has_turn) < 2) return;
  for (auto& [name, host] : hosts_) {
    if (may_give_turn_back(host) && !host.nova->unplaced.empty() && !has_yielded(host))
      return yield_turn(host, "Nova needs more hosts to choose from");
  }
}

// For hosts that only the rollout's limits keep from a turn, while nothing is moving.
void Cell::yield_a_turn_to(std::span<Host* const> waiting) {
  if (!policy_.asks_nova || has_turn_in_progress()) return;
  auto other = std::ranges::find_if(waiting, [&](const Host* host) {
    return host->homeless.empty() &&
           (!has_yielded(*host) || now_ >= host->nova->yielded_at + host->nova->rest);
  });
  if (other == waiting.end()) return;
  const std::string& rack = (*other)->facts.rack();
  auto is_out_of_rack = [&](auto& m) { return is_out(m.second) && rack_of(m.first) == rack; };
  const bool is_rack_full = std::ranges::count_if(intent_.marks(), is_out_of_rack) >=
                            intent_.rollout().plan().max_out_per_rack();
  for (auto& [name, host] : hosts_) {
    if (!may_give_turn_back(host) || host.nova->unplaced.empty()) continue;
    if (has_yielded(host) && now_ < host.nova->yielded_at + patience()) continue;
    if (!is_rack_full || host.facts.rack() == rack)
      return yield_turn(host, (*other)->name + " is waiting for one");
  }
}

bool Cell::has_yielded(const Host& host) const {
  return host.nova && host.nova->yielded_in != 0 &&
         host.nova->yielded_in == intent_.rollout().started_unix_ms();
}

}  // namespace pageferry::fleet
