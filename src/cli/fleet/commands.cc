#include "cli/fleet/commands.h"

#include "cli/fleet/client.h"
#include "cli/fleet/live_text.h"
#include "cli/fleet/text.h"
#include "cli/text.h"
#include "cli/watch.h"
#include "os/wait.h"

namespace pageferry::cli {
namespace {

using enum ExitCode;
using Stub = FleetClient::Stub;

constexpr Duration kWatchInterval = 250ms;

v1::HostRef ref_to(const Options& options) {
  v1::HostRef ref;
  ref.set_host(options.target);
  return ref;
}

Exit set_cordon(const Options& options, auto method, const auto& request) {
  FleetClient client = PF_TRY(FleetClient::open(options.fleet));
  OrFailure<v1::HostStatus> answer = client.order_for_host(method, request);
  // No cell lists a host that has been forgotten, but its own takes that order again.
  if (options.fleet.forget && !answer && answer.error().code == kNotFound) {
    for (auto& [cell, other] : client.order(method, request)) {
      if (other) answer = std::move(other);
    }
  }
  v1::HostStatus host = PF_TRY(std::move(answer));
  // Those of a drain that has just been ended would read as if it went on.
  if (host.state() == v1::HostStatus::STATE_READY) host.clear_departures();
  print(options.json           ? json_line(host)
        : options.fleet.forget ? host.name() + " is forgotten.\n" + losses_of(host)
                               : describe(host));
  return kOk;
}

// A host that is silent may be back from its reboot, with VMs and without its agent.
bool is_unknown(const v1::HostStatus& host) {
  return host.state() == v1::HostStatus::STATE_REBOOTING && host.silent();
}

// A rollout's turn or a grant keeps the host's state as it was, but no loss is listed any longer.
bool was_called_off(const v1::HostStatus& host) {
  return (host.has_drain() && !host.drain()) || (host.has_cordoned() && !host.cordoned());
}

bool goes_on(const v1::HostStatus& host) {
  bool has_failed = !host.losses().empty() && (host.vms() == 0 || has_homeless(host));
  return host.state() == v1::HostStatus::STATE_DRAINING && !host.overdue() && !has_failed;
}

// A planner that is away for a moment is no reason to stop: the drain goes on when one is back.
OrFailure<v1::HostStatus> watch_drain(const Options& options, FleetClient& client,
                                      v1::HostStatus host) {
  LiveText live;
  std::string trouble;
  Instant answered = now();
  Instant deadline = options.fleet.deadline > 0s ? now() + options.fleet.deadline : kNever;
  while (!was_called_off(host) && (goes_on(host) || (is_unknown(host) && now() < deadline))) {
    options.json ? print(json_line(host)) : live.show(trouble + describe(host));
    if (interrupted_within(kWatchInterval)) {
      return give_up(kInterrupted,
                     "stopped watching, but the drain goes on. Follow it with `pageferry drain "
                     "{0}`, or stop it with `pageferry uncordon {0}`",
                     host.name());
    }
    OrFailure<v1::HostStatus> next = client.poll(&Stub::GetHost, ref_to(options)).begin()->second;
    if (!next && (next.error().code != kNoAgent || now() > answered + options.fleet.patience)) {
      return next;
    }
    trouble = next ? "" : "Waiting for a planner.\n";
    if (!next) continue;
    if (host.drain_number() != 0 && next->drain_number() != 0 &&
        next->drain_number() != host.drain_number()) {
      return give_up(
          kNotDrained,
          "somebody has uncordoned {}, so this drain's end was not seen. Another has begun",
          host.name());
    }
    host = *std::move(next);
    if (host.doubt().empty()) {
      answered = now();
    } else if (goes_on(host) && now() > answered + options.fleet.patience) {
      return give_up(kNoAgent, "cell {} has stopped: {}", host.cell(), host.doubt());
    }
  }
  return host;
}

Exit list_hosts(const Options& options,
                const FleetClient::Answers<v1::ListHostsResponse>& answers) {
  v1::ListHostsResponse all;
  for (const auto& [cell, answer] : answers) {
    if (answer) all.MergeFrom(*answer);
  }
  OrFailure<void> complete = check_all(answers);
  if (complete || !all.hosts().empty()) print(options.json ? json_line(all) : table(all));
  PF_TRY(complete);
  return kOk;
}

}  // namespace

Exit hosts(const Options& options) {
  FleetClient client = PF_TRY(FleetClient::open(options.fleet));
  return list_hosts(options, client.ask(&Stub::ListHosts, v1::CellRef()));
}

Exit accept_intent(const Options& options) {
  FleetClient client = PF_TRY(FleetClient::open(options.fleet));
  return list_hosts(options, client.order(&Stub::AcceptIntent, v1::CellRef()));
}

Exit cordon(const Options& options) { return set_cordon(options, &Stub::Cordon, ref_to(options)); }

Exit uncordon(const Options& options) {
  v1::UncordonRequest request;
  request.set_host(options.target);
  request.set_dead(options.fleet.dead || options.fleet.forget);
  request.set_forget(options.fleet.forget);
  return set_cordon(options, &Stub::Uncordon, request);
}

Exit drain(const Options& options) {
  FleetClient client = PF_TRY(FleetClient::open(options.fleet));
  v1::DrainRequest request;
  request.set_host(options.target);
  request.set_dry_run(options.fleet.dry_run);
  request.set_deadline_s(to_seconds(options.fleet.deadline));
  if (options.postcopy_cap) *request.mutable_postcopy_cap() = *options.postcopy_cap;
  v1::HostStatus host = PF_TRY(client.order_for_host(&Stub::Drain, request));
  if (request.dry_run()) {
    print(options.json ? json_line(host) : describe_dry_run(host));
    return would_leave_vms(host) ? kNotDrained : kOk;
  }
  if (!options.detach) host = PF_TRY(watch_drain(options, client, host));
  print(options.json ? json_line(host) : describe(host));

  if (options.detach) return kOk;
  if (!host.losses().empty()) {
    bool is_all_there = std::ranges::all_of(host.losses(), &v1::Loss::arrived_stopped);
    bool is_all_stale = std::ranges::all_of(host.losses(), &v1::Loss::stale_memory);
    bool is_all_novas = std::ranges::all_of(host.losses(), &v1::Loss::has_wrong_in_nova);
    return give_up(kNotDrained, "the drain has {}. It says so until `pageferry uncordon {}`",
                   is_all_there   ? "left a VM stopped"
                   : is_all_stale ? "left a VM with stale memory"
                   : is_all_novas ? "left Nova's record to be mended"
                                  : "lost a VM, or may have",
                   host.name());
  }
  if (!was_called_off(host) && (host.overdue() || is_unknown(host))) {
    return give_up(kNotDrained, "the deadline has passed, and the drain goes on");
  }
  bool is_empty = host.state() == v1::HostStatus::STATE_DRAINED ||
                  (host.state() == v1::HostStatus::STATE_REBOOTING && host.vms() == 0 &&
                   host.unaccounted().empty());
  if (!is_empty || was_called_off(host))
    return give_up(kNotDrained, "somebody has uncordoned {}", host.name());
  return kOk;
}

}  // namespace pageferry::cli
