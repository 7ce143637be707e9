#include <thread>

#include "agent/config/config.h"
#include "cli/client.h"
#include "cli/commands.h"
#include "cli/display.h"
#include "cli/prediction_text.h"
#include "cli/text.h"
#include "cli/watch.h"
#include "os/wait.h"

namespace pageferry::cli {
namespace {

using enum ExitCode;

// Longer than the agent gives it.
constexpr Duration kTimeForLibvirt = 5s;
constexpr Duration kResumeWait = 3s;

Client client_for(const Options& options) {
  return Client(options.socket.value_or(Config::Local().api_socket));
}

ExitCode report(const Options& options, const google::protobuf::Message& answer,
                std::string_view in_words) {
  print(options.json ? json_line(answer) : in_words);
  return kOk;
}

Exit forget_departure(const Options& options) {
  Client client = client_for(options);
  OrFailure<v1::Migration> move = client.status(options.target);
  v1::ForgetDepartureRequest request;
  request.set_vm(move ? move->vm() : options.target);  // The history may have dropped the move.
  request.set_not_running_elsewhere(true);
  return report(options, PF_TRY(client.forget_departure(request)),
                fmt::format("This host no longer takes {} to run elsewhere.\n", request.vm()));
}

// libvirt runs a domain again only after the agents have ended its move, if it does.
v1::Migration await_libvirt(Client& client, v1::Migration ended) {
  for (Instant deadline = now() + kTimeForLibvirt;
       ended.guest() == v1::GUEST_PAUSED_BY_MOVE && !ended.still_paused();) {
    std::this_thread::sleep_for(20ms);
    ended = client.status(ended.id(), kResumeWait).value_or(ended);
    if (now() >= deadline && ended.guest() == v1::GUEST_PAUSED_BY_MOVE)
      ended.set_still_paused(true);
  }
  return ended;
}

// Somebody else's move of a domain may overtake an order, which then tells of that one.
Exit follow(const Options& options, Client& client, const v1::Migration& first,
            bool is_order = false) {
  v1::Migration last = PF_TRY(watch(client, first, options.patience, *make_display(options.json)));
  last = await_libvirt(client, std::move(last));
  report(options, last, summary(last));
  if (last.audit() == v1::AUDIT_STALE) return kStaleMemory;
  if (last.still_paused() || last.arrived_stopped()) return kStillPaused;
  // It has not stayed at the source after all.
  if (!last.since().empty() && last.outcome() != v1::OUTCOME_COMPLETED) return kOutcomeUnknown;
  switch (last.outcome()) {
    case v1::OUTCOME_COMPLETED:
      if (!last.managed() || !is_order || last.peer() == first.peer()) return kOk;
      return give_up(kOutcomeUnknown, "{} has gone to {}, which is not known to be {}", last.vm(),
                     last.peer(), first.peer());
    case v1::OUTCOME_CANCELLED:
      return kMigrationCancelled;
    case v1::OUTCOME_FAILED:
      return kMigrationFailed;
    case v1::OUTCOME_LOST:
      return kVmLost;
    case v1::OUTCOME_UNKNOWN:
      return kOutcomeUnknown;
    default:
      return kError;
  }
}

// Until the source has resumed a paused VM, its VMM may die, and a retry move the VM after all. A
// destination may not know of the pause.
OrFailure<v1::Migration> confirm_cancel(Client& client, v1::Migration migration) {
  if (migration.role() != v1::ROLE_DESTINATION && migration.phase() < v1::PHASE_HANDOVER)
    return migration;
  for (Instant deadline = now() + kResumeWait; migration.outcome() == v1::OUTCOME_UNSPECIFIED;) {
    if (now() >= deadline) {
      return give_up(kOutcomeUnknown,
                     "the move has been called off, but {} is not yet known to run at the source "
                     "again; see `pageferry status --watch {}`",
                     migration.vm(), migration.id());
    }
    std::this_thread::sleep_for(10ms);
    migration = client.status(migration.id(), kResumeWait).value_or(migration);
  }
  if (migration.still_paused()) {
    return give_up(kOutcomeUnknown,
                   "the move has been called off, but {} is STILL PAUSED at the source; see "
                   "`pageferry status {}`",
                   migration.vm(), migration.id());
  }
  if (migration.outcome() == v1::OUTCOME_CANCELLED) return migration;
  return give_up(migration.outcome() == v1::OUTCOME_UNKNOWN ? kOutcomeUnknown : kRefused,
                 "the migration has ended otherwise: {}", migration.reason());
}

v1::MigrateRequest request_for(const Options& options) {
  v1::MigrateRequest request;
  request.set_vm(options.target);
  request.set_destination(options.to);
  request.set_bulk_port(options.bulk_port);
  request.set_destination_name(options.destination_name);
  if (options.precopy_passes) request.set_precopy_passes(*options.precopy_passes);
  request.set_lend_pages(options.lend_pages);
  request.set_verify(options.verify);
  if (options.postcopy_cap) *request.mutable_postcopy_cap() = *options.postcopy_cap;
  request.set_max_rate_gbit(options.max_rate.as_gbit());
  return request;
}

Exit dry_run(const Options& options) {
  v1::DryRunRequest request;
  *request.mutable_migration() = request_for(options);
  request.set_sample_s(to_seconds(options.sample_time));
  v1::Prediction prediction = PF_TRY(client_for(options).dry_run(request));
  report(options, prediction, summary(prediction));
  return prediction.fits() ? kOk : kWouldNotFit;
}

}  // namespace

Exit migrate(const Options& options) {
  if (options.dry_run) return dry_run(options);
  if (!options.detach) hold_interrupts();
  Client client = client_for(options);
  v1::Migration started = PF_TRY(client.migrate(request_for(options)));
  if (!options.detach || has_ended(started))
    return follow(options, client, started, /*is_order=*/true);
  return report(options, started,
                fmt::format("Moving {}. Follow it with `pageferry status --watch {}`.\n",
                            route_of(started), started.id()));
}

Exit status(const Options& options) {
  if (options.watch) hold_interrupts();
  Client client = client_for(options);
  v1::Migration migration = PF_TRY(client.status(options.target));
  if (options.watch) return follow(options, client, migration);
  return report(options, migration, summary(migration));
}

Exit list(const Options& options) {
  Client client = client_for(options);
  auto show = [&](const auto& answer) { return report(options, answer, table(answer)); };
  if (options.vms) return show(PF_TRY(client.vms()));
  return show(PF_TRY(client.migrations()));
}

Exit cancel(const Options& options) {
  Client client = client_for(options);
  v1::Migration accepted = PF_TRY(client.cancel(options.target));
  v1::Migration migration = PF_TRY(confirm_cancel(client, accepted));
  return report(options, migration,
                fmt::format("Cancelled migration {}. {} stays at the source.\n", migration.id(),
                            migration.vm()));
}

Exit postcopy(const Options& options) {
  v1::Migration migration = PF_TRY(client_for(options).switch_over(options.target));
  return report(options, migration,
                fmt::format("{} {} over. Follow it with `pageferry status --watch {}`.\n",
                            migration.managed() ? "Asking its manager to switch" : "Switching",
                            migration.vm(), migration.id()));
}

Exit max_rate(const Options& options) {
  v1::MaxRate request;
  request.set_id_or_vm(options.target);
  request.set_gbit(options.max_rate.as_gbit());
  std::string cap = request.gbit() > 0 ? "at most " + format_rate(options.max_rate) : "uncapped";
  return report(options, PF_TRY(client_for(options).set_max_rate(request)),
                options.target.empty()
                    ? fmt::format("This host's rate is {}, until its agent restarts.\n", cap)
                    : fmt::format("The rate of {} is {}.\n", options.target, cap));
}

Exit abandon(const Options& options) {
  if (options.not_running_elsewhere) return forget_departure(options);
  if (!options.yes) {
    return give_up(kUsage,
                   "abandoning {} can lose the VM, and cannot be undone. If the other host is gone "
                   "for good, repeat this with --yes",
                   options.target);
  }
  v1::Migration migration = PF_TRY(client_for(options).abandon(options.target));
  return report(options, migration,
                fmt::format("Abandoned migration {}. This host gives up its part of {}.\n",
                            migration.id(), migration.vm()));
}

Exit take_back(const Options& options) {
  constexpr std::string_view kWarning =
      "If the destination ran the VM before it went, this copy is older than the VM's disks, and "
      "running it can corrupt them";
  if (!options.destination_is_powered_off) {
    return give_up(
        kUsage,
        "taking {} back runs it without the destination's word, and cannot be undone. {}. If in "
        "doubt, abandon it and boot it afresh. Otherwise make sure that the destination is "
        "powered off, and repeat this with --destination-is-powered-off",
        options.target, kWarning);
  }
  v1::TakeBackRequest request;
  request.set_id_or_vm(options.target);
  request.set_destination_is_powered_off(true);
  v1::Migration migration = PF_TRY(client_for(options).take_back(request));
  fmt::print(stderr, "pageferry: warning: {}.\n", kWarning);
  return report(
      options, migration,
      fmt::format("Taking {} back from {}. Follow it with `pageferry status --watch {}`.\n",
                  migration.vm(), migration.peer(), migration.id()));
}

Exit retry(const Options& options) {
  if (!options.not_started_elsewhere) {
    return give_up(kUsage,
                   "if {} has been started afresh on any host since its pause, another attempt "
                   "runs it twice, or on disks that have changed. If in doubt, abandon it. "
                   "Otherwise make sure that nobody has started it or will, and repeat this with "
                   "--not-started-elsewhere",
                   options.target);
  }
  v1::RetryRequest request;
  request.set_id_or_vm(options.target);
  request.set_not_started_elsewhere(true);
  request.set_destination(options.to);
  request.set_bulk_port(options.bulk_port);
  request.set_destination_name(options.destination_name);
  v1::Migration migration = PF_TRY(client_for(options).retry(request));
  return report(
      options, migration,
      fmt::format("Trying {} again, on {}. Follow it with `pageferry status --watch {}`.\n",
                  migration.vm(), migration.peer(), migration.id()));
}

Exit take_over(const Options& options) {
  constexpr std::string_view kWarning =
      "If the source ran the VM again before it went, this copy is older than the VM's disks, and "
      "running it can corrupt them";
  if (!options.source_is_powered_off) {
    return give_up(
        kUsage,
        "taking {} over runs it without the source's word, and cannot be undone. {}. If "
        "in doubt, abandon it and boot it afresh. Otherwise make sure that the source is "
        "powered off, and repeat this with --source-is-powered-off",
        options.target, kWarning);
  }
  v1::TakeOverRequest request;
  request.set_id_or_vm(options.target);
  request.set_source_is_powered_off(true);
  v1::Migration migration = PF_TRY(client_for(options).take_over(request));
  fmt::print(stderr, "pageferry: warning: {}.\n", kWarning);
  return report(
      options, migration,
      fmt::format("Taking {} over from {}. Follow it with `pageferry status --watch {}`.\n",
                  migration.vm(), migration.peer(), migration.id()));
}

}  // namespace pageferry::cli
