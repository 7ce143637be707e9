#include <fmt/chrono.h>

#include <algorithm>

#include "cli/fleet/client.h"
#include "cli/fleet/commands.h"
#include "cli/fleet/live_text.h"
#include "cli/fleet/text.h"
#include "cli/text.h"
#include "cli/watch.h"

namespace pageferry::cli {
namespace {

using enum ExitCode;
using Stub = FleetClient::Stub;
using Answers = FleetClient::Answers<v1::RolloutStatus>;

constexpr Duration kWatchInterval = 500ms;

// In JSON, each cell has a line.
std::string text_of(const Options& options, const Answers& answers) {
  std::vector<v1::RolloutStatus> cells;
  std::string json;
  for (const auto& [cell, answer] : answers) {
    if (answer) cells.push_back(*answer);
    if (answer && options.json) json += json_line(*answer);
  }
  return options.json || cells.empty() ? json : describe(cells);
}

Exit report(const Options& options, const Answers& answers) {
  print(text_of(options, answers));
  PF_TRY(check_all(answers));
  return kOk;
}

bool any_is(const Answers& answers, v1::Rollout::State state) {
  return std::ranges::any_of(
      answers, [&](const auto& entry) { return entry.second->rollout().state() == state; });
}

// A planner that is away is no reason to stop: the rollout goes on when one is back.
OrFailure<void> watch_until_stopped(const Options& options, FleetClient& client, Answers& latest) {
  LiveText live;
  std::string trouble;
  while (any_is(latest, v1::Rollout::STATE_RUNNING)) {
    options.json ? print(text_of(options, latest)) : live.show(trouble + text_of(options, latest));
    if (interrupted_within(kWatchInterval)) {
      return give_up(kInterrupted,
                     "stopped watching, but the rollout goes on. Follow it with `pageferry rollout "
                     "status --watch`, or stop it with `pageferry rollout pause`");
    }
    trouble.clear();
    for (auto& [cell, answer] : client.poll(&Stub::GetRollout, v1::CellRef())) {
      if (!answer && answer.error().code != kNoAgent) return std::unexpected(answer.error());
      if (!answer) trouble += fmt::format("Waiting for a planner of cell {}.\n", cell);
      if (answer) latest.at(cell) = std::move(answer);
    }
  }
  return {};
}

Exit follow(const Options& options, FleetClient& client, Answers answers) {
  if (!check_all(answers)) return report(options, answers);
  PF_TRY(watch_until_stopped(options, client, answers));
  PF_TRY(report(options, answers));
  bool stopped_short =
      any_is(answers, v1::Rollout::STATE_PAUSED) || any_is(answers, v1::Rollout::STATE_ABORTED);
  if (stopped_short) return kRolloutStopped;
  for (const auto& [cell, answer] : answers) {
    auto left =
        std::ranges::find(answer->held_up(), v1::HostStatus::STATE_READY, &v1::HostStatus::state);
    if (left == answer->held_up().end()) continue;
    return give_up(kRolloutStopped,
                   "{} is in service and not patched; repeat `pageferry rollout start --name {}`",
                   left->name(), answer->rollout().plan().name());
  }
  return kOk;
}

Exit order(const Options& options, FleetClient::Method<v1::CellRef, v1::RolloutStatus> method) {
  return report(options, PF_TRY(FleetClient::open(options.fleet)).order(method, v1::CellRef()));
}

}  // namespace

Exit rollout_start(const Options& options) {
  const FleetOptions& fleet = options.fleet;
  v1::RolloutPlan plan;
  plan.set_name(fleet.name.empty() ? fmt::format("{:%F}", fmt::gmtime(std::time(nullptr)))
                                   : fleet.name);
  plan.set_max_out_per_cell(fleet.max_out_per_cell);
  plan.set_max_out_per_rack(fleet.max_out_per_rack);
  plan.set_max_failures(fleet.max_failures);
  plan.set_max_fault_p99_ms(to_seconds(fleet.max_fault_p99) * 1e3);
  if (options.postcopy_cap) *plan.mutable_postcopy_cap() = *options.postcopy_cap;
  FleetClient client = PF_TRY(FleetClient::open(fleet));
  Answers answers = client.order(&Stub::StartRollout, plan);
  return options.detach ? report(options, answers) : follow(options, client, std::move(answers));
}

Exit rollout_status(const Options& options) {
  FleetClient client = PF_TRY(FleetClient::open(options.fleet));
  Answers answers = client.ask(&Stub::GetRollout, v1::CellRef());
  return options.watch ? follow(options, client, std::move(answers)) : report(options, answers);
}

Exit rollout_pause(const Options& options) { return order(options, &Stub::PauseRollout); }

Exit rollout_resume(const Options& options) { return order(options, &Stub::ResumeRollout); }

Exit rollout_abort(const Options& options) { return order(options, &Stub::AbortRollout); }

}  // namespace pageferry::cli
