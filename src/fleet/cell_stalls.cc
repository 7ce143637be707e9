// How a rollout judges what its moves have cost their guests.

#include <algorithm>

#include "fleet/cell.h"

namespace pageferry::fleet {
namespace {

// One VM in twenty may be so large and busy that no move can spare it.
constexpr uint32_t kDefaultMaxStalled = 20;
constexpr double kDefaultMaxStallMs = 1000;

// The longest that one of its vCPUs stood still in all. An agent of b1b81e6d does not tell, so then
// one vCPU is taken to have had all faults, as far as postcopy had room for them.
double stall_ms_of(const v1::Migration& migration) {
  const v1::FaultTimes& faults = migration.faults();
  double guess =
      std::min(static_cast<double>(faults.count()) * faults.p50_ms(), migration.postcopy_s() * 1e3);
  return migration.blackout_ms() + (migration.has_vcpu_stall_ms()
                                        ? migration.vcpu_stall_ms()
                                        : std::max(guess, faults.max_ms()));
}

}  // namespace

// Counts a move that has completed. Returns why the rollout should pause, if it should.
std::string Cell::judge_stall(const v1::Migration& migration, double page_ms,
                              std::string_view route) {
  v1::Rollout& current = *intent_.mutable_rollout();
  const v1::RolloutPlan& plan = current.plan();
  double limit_ms = plan.max_stall_ms() > 0 ? plan.max_stall_ms() : kDefaultMaxStallMs;
  bool has_stalled = stall_ms_of(migration) > limit_ms + page_ms;
  auto& latest = *current.mutable_latest_stalled();
  latest.Add(has_stalled);
  if (latest.size() > kJudgedMoves) latest.erase(latest.begin());
  size_t stalled = std::ranges::count(latest, true);
  if (!has_stalled || stalled < (plan.max_stalled() > 0 ? plan.max_stalled() : kDefaultMaxStalled))
    return {};
  return fmt::format(
      "{} of the latest {} moves stalled their guests for over {:g} ms, last that of {} for {:.0f} "
      "ms",
      stalled, latest.size(), limit_ms, route, stall_ms_of(migration));
}

}  // namespace pageferry::fleet
