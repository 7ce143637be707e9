#include "fleet/planner/metrics.h"

#include <algorithm>

#include "daemon/printable.h"

namespace pageferry::fleet {
namespace {

bool has_problem(const v1::Departure& departure) { return !departure.problem().empty(); }

void describe_hosts(const std::string& cell, const v1::ListHostsResponse& list,
                    const v1::RolloutStatus& rollout, Gauges& gauges) {
  auto hosts = gauges.define("pageferry_planner_hosts", "Hosts of the cell.");
  auto silent = gauges.define("pageferry_planner_silent_hosts", "Hosts that do not report.");
  auto overdue = gauges.define("pageferry_planner_overdue_drains", "Drains past their deadline.");
  auto stuck = gauges.define("pageferry_planner_stuck_vms",
                             "VMs that are to leave, and fit nowhere or have failed to move.");
  auto unaccounted = gauges.define("pageferry_planner_unaccounted_hosts",
                                   "Hosts that may have a VMM that is not attached.");
  for (const v1::HostStatus& host : list.hosts()) {
    unaccounted({{"cell", cell}}, !host.silent() && !host.unaccounted().empty());
    hosts({{"cell", cell}, {"state", word_of(v1::HostStatus::State_Name(host.state()))}}, 1);
    silent({{"cell", cell}}, host.silent());
    overdue({{"cell", cell}}, host.overdue());
    bool is_draining = host.state() == v1::HostStatus::STATE_DRAINING;
    int64_t problems = is_draining ? std::ranges::count_if(host.departures(), has_problem) : 0;
    bool is_held_by_nova =
        host.has_awaits_nova() &&
        std::ranges::count(rollout.held_up(), host.name(), &v1::HostStatus::name) > 0;
    stuck({{"cell", cell}}, std::max<int64_t>(problems, is_held_by_nova));
  }
}

void describe_rollout(const v1::RolloutStatus& status, Gauges& gauges) {
  const v1::Rollout& rollout = status.rollout();
  if (rollout.state() == v1::Rollout::STATE_UNSPECIFIED) return;
  gauges.define("pageferry_planner_rollout_state", "1 for the latest rollout's state.")(
      {{"cell", status.cell()}, {"state", word_of(v1::Rollout::State_Name(rollout.state()))}}, 1);
  gauges.define("pageferry_planner_unpatched_hosts", "Hosts that it has yet to reboot.")(
      {{"cell", status.cell()}}, rollout.hosts() - status.patched());
}

}  // namespace

void describe_cell(const std::string& name, Leader& leader, Gauges& gauges) {
  v1::ListHostsResponse hosts;
  v1::RolloutStatus rollout;
  Result<> active = leader.look([&](Cell& cell) {
    hosts = cell.list();
    rollout = cell.rollout();
    return Result<>();
  });
  gauges.define("pageferry_planner_active", "1 if this planner is the one that gives orders.")(
      {{"cell", name}}, active.has_value());
  gauges.define("pageferry_planner_stopped", "1 if the cell waits for witnesses or an operator.")(
      {{"cell", name}}, hosts.doubts().contains(name));
  describe_hosts(name, hosts, rollout, gauges);
  describe_rollout(rollout, gauges);
}

}  // namespace pageferry::fleet
