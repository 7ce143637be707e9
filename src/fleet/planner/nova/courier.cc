#include "fleet/planner/nova/courier.h"

#include <atomic>

#include "daemon/log.h"
#include "fleet/nova_states.h"
#include "fleet/planner/nova/calls.h"

namespace pageferry::fleet::nova {
namespace {

constexpr Duration kBetweenLooks = 100ms;
constexpr size_t kMostCallsAtOnce = 4;

}  // namespace

Courier::Courier(Api& api, Leader& leader)
    : api_(api), leader_(leader), thread_(std::bind_front(&Courier::run, this)) {}

void Courier::run(const std::stop_token& stop) {
  std::optional<NovaAnswers> answers;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kBetweenLooks)) {
    std::optional<NovaErrands> errands;
    // Answers wait while the lease is in doubt. A later term ignores them.
    std::ignore = leader_.look([&](Cell& cell) {
      if (answers) cell.handle_nova_answers(*std::exchange(answers, std::nullopt));
      errands = cell.take_nova_errands();
      return Result<>();
    });
    if (errands) answers = carry(*errands, stop);
  }
}

NovaAnswers Courier::carry(const NovaErrands& errands, const std::stop_token& stop) {
  const std::vector hosts(errands.hosts.begin(), errands.hosts.end());
  Synchronized<NovaAnswers> gathered;
  std::atomic<size_t> next = 0;
  auto work = [&] {
    for (size_t i = next++; i < hosts.size() && !stop.stop_requested(); i = next++) {
      NovaEndings endings;
      Result<NovaHost> host = carry({errands.term, hosts[i].first, hosts[i].second}, endings);
      gathered.with([&](NovaAnswers& answers) {
        answers.hosts[hosts[i].first] = std::move(host);
        answers.endings[hosts[i].first] = std::move(endings);
      });
    }
  };
  std::vector<std::jthread> workers;
  while (workers.size() < std::min(hosts.size(), kMostCallsAtOnce)) workers.emplace_back(work);
  workers.clear();

  NovaAnswers answers = gathered.load();
  answers.term = errands.term;
  if (errands.lists_services && !stop.stop_requested()) answers.services = list_services(api_);
  return answers;
}

Result<NovaHost> Courier::carry(const Trip& trip, NovaEndings& endings) {
  const NovaErrand& errand = trip.errand;
  Result<NovaHost> tended = tend_service(trip);
  for (const std::string& instance : errand.move) {
    Result<bool> asked = tended ? ask_for_move(trip, instance) : std::unexpected(tended.error());
    if (!asked) endings[instance] = {NovaEnding::Kind::kNotBegun, asked.error().message};
    if (asked && !*asked) endings[instance] = {NovaEnding::Kind::kCalledOff};
  }
  NovaHost host = PF_TRY(std::move(tended));
  for (const std::string& instance : errand.follow) {
    if (auto ending = PF_TRY(find_ending(api_, instance, errand.host))) endings[instance] = *ending;
  }
  // In this order, an instance that arrives meanwhile is in at least one of the two lists.
  host.migrations = PF_TRY(list_migrations(api_, errand.host));
  host.instances = PF_TRY(list_instances(api_, errand.host));
  if (errand.locks) {
    lock_fragile(trip, host.instances);
  } else {
    PF_TRY(unlock_ours(trip, host.instances));
  }
  return host;
}

// A failure must not hold the reboot up, since that ends the danger too. A tenant's own lock would
// be lost under ours, so ours comes only once that has gone.
void Courier::lock_fragile(const Trip& trip, std::span<NovaInstance> instances) {
  for (NovaInstance& instance : instances) {
    if (instance.is_locked || hold_of(instance).kind != NovaHold::Kind::kOnlyTheGrant) continue;
    const Result<bool> locked =
        change(trip, NovaChange::kLock, [&] { return set_locked(api_, instance.id, true); });
    if (!locked) {
      log::warn("could not lock an instance",
                {{"instance", instance.id}, {"error", locked.error().message}});
    } else if (*locked) {
      log::info("locked in Nova", {{"instance", instance.id}});
    }
    // A call that has failed may have had its effect.
    instance.is_locked_by_us = !locked || *locked;
  }
}

Result<> Courier::unlock_ours(const Trip& trip, std::span<NovaInstance> instances) {
  for (NovaInstance& instance : instances) {
    auto call = [&] { return set_locked(api_, instance.id, false); };
    if (!instance.is_locked_by_us || !PF_TRY(change(trip, NovaChange::kUnlock, call))) continue;
    log::info("took our lock off in Nova", {{"instance", instance.id}});
    instance.is_locked_by_us = false;
  }
  return {};
}

Result<NovaHost> Courier::tend_service(const Trip& trip) {
  const NovaErrand& errand = trip.errand;
  NovaService service = PF_TRY(find_service(api_, errand.host));
  bool disables = errand.disabled == true && !service.stays_disabled();
  bool enables = errand.disabled == false && service.status == NovaService::Status::kDisabledByUs;
  if (enables) {
    // No later planner looks at a host that is in service.
    std::vector<NovaInstance> instances = PF_TRY(list_instances(api_, errand.host));
    PF_TRY(unlock_ours(trip, instances));
  }
  auto call = [&] { return set_disabled(api_, service, disables); };
  if ((!disables && !enables) ||
      !PF_TRY(change(trip, disables ? NovaChange::kDisable : NovaChange::kEnable, call))) {
    return NovaHost{.service = service};
  }
  log::info(disables ? "disabled in Nova" : "enabled in Nova", {{"host", errand.host}});
  return NovaHost{.service = PF_TRY(find_service(api_, errand.host)), .was_changed = true};
}

Result<bool> Courier::ask_for_move(const Trip& trip, const std::string& instance) {
  // This waits until the intent has the move safe. A drain goes on while witnesses are lacking.
  std::ignore = leader_.change([](Cell& /*cell*/) { return Result<>(); });
  ScopedLock lock(asking_);
  PF_TRY(check_group_at_rest(api_, instance));
  if (!PF_TRY(change(trip, NovaChange::kMove, [&] { return start_move(api_, instance); })))
    return false;
  log::info("asked Nova for a move", {{"instance", instance}});
  return true;
}

// Nova cannot tell a deposed planner from the active one. The latter puts a service right again,
// and a move is Nova's own whoever has asked for it.
Result<bool> Courier::change(const Trip& trip, NovaChange change,
                             const std::function<Result<>()>& call) {
  bool is_wanted = false;
  PF_TRY(leader_.look([&](Cell& cell) {
    is_wanted = cell.begin_nova_change(trip.term, trip.host, change);
    return Result<>();
  }));
  if (!is_wanted) return false;
  const Result<> done = call();
  // If this fails, the errand's answer tells the cell.
  std::ignore = leader_.look([&](Cell& cell) {
    cell.end_nova_change(trip.term, trip.host);
    return Result<>();
  });
  PF_TRY(done);
  return true;
}

}  // namespace pageferry::fleet::nova
