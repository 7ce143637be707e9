#include "agent/libvirt/ordered_move.h"

#include <algorithm>
#include <thread>

#include "agent/config/config.h"
#include "agent/host/resources/command.h"
#include "agent/libvirt/attempts.h"
#include "agent/libvirt/last_words.h"
#include "agent/observing/status.h"
#include "daemon/log.h"
#include "daemon/printable.h"
#include "net/endpoint.h"
#include "os/random.h"
#include "os/wall_clock.h"

namespace pageferry {
namespace {

using ownership::OrderVerdict;
using ownership::Outcome;

constexpr const char* kMovedByQemu = "QEMU's own migration moved it";

// The host goes into an operator's script, and a planner or a client of the API chose it.
Result<> validate_host(std::string_view host) {
  auto is_plain = [](unsigned char c) { return c < 128 && (std::isalnum(c) != 0 || c == ':'); };
  auto is_allowed = [&](char c) { return is_plain(c) || c == '.' || c == '-' || c == '_'; };
  if (!host.empty() && is_plain(host[0]) && std::ranges::all_of(host, is_allowed)) return {};
  return fail(Error::Kind::kInvalid, "the destination is neither a host's name nor its address");
}

std::string reason_for(OrderVerdict verdict, const std::optional<std::string>& failure) {
  if (!failure) return kMovedByQemu;
  std::string what = *failure;
  if (verdict == OrderVerdict::kLeftInPostcopy)
    what = "has left the domain paused here, in a postcopy";
  if (verdict == OrderVerdict::kLeftPaused)
    what = "has left the domain paused here, and it may run elsewhere. The command " + what;
  if (verdict == OrderVerdict::kUnanswered)
    what = "may have left libvirtd moving the domain, which refuses to say. The command " + what;
  return printable("libvirt.migrate_command " + what);
}

}  // namespace

ownership::Transfer transfer_of(const v1::Migration& migration) {
  using enum ownership::Transfer::Carrier;
  return {.carrier = migration.mover() == v1::MOVER_QEMU   ? kQemu
                     : migration.mover() == v1::MOVER_NONE ? kNobody
                                                           : kPageferry,
          .outcome = static_cast<Outcome>(migration.outcome()),
          .shut_down = migration.shut_down(),
          .had_blackout = migration.blackout_ms() > 0 || migration.blackout_is_unknown(),
          .used_qemus_postcopy = migration.used_qemus_postcopy()};
}

Result<OrderedMove> OrderedMove::start(std::span<const std::string> command, const v1::Vm& domain,
                                       const v1::MigrateRequest& request,
                                       std::shared_ptr<Domains> domains,
                                       const std::filesystem::path& dir,
                                       std::function<void()> on_exit) {
  auto [address, port] = PF_TRY(parse_host_port(request.destination(), Config::Link().urgent_port));
  std::string peer = request.destination_name().empty() ? address : request.destination_name();
  PF_TRY(validate_host(address));
  PF_TRY(validate_host(peer));

  if (Result<> found = check_program({command.begin(), command.end()}); !found)
    return fail(Error::Kind::kRefused, "{}; check libvirt.migrate_command", found.error().message);

  OrderedMove move;
  move.exit_ = std::make_shared<Synchronized<std::optional<Exit>>>();
  v1::Migration& order = move.order_;
  order.set_id(to_string(draw_random<MigrationId>()));
  order.set_vm(domain.name());
  order.set_role(v1::ROLE_SOURCE);
  order.set_peer(peer);
  order.set_phase(v1::PHASE_PREPARE);
  order.set_started_unix_ms(unix_ms());
  for (const v1::Region& region : domain.regions()) {
    order.set_memory_bytes(order.memory_bytes() + region.bytes());
  }

  auto errors = std::make_shared<LastWords>(PF_TRY(LastWords::open()));
  Fd lock;
  OrderFile file = PF_TRY(OrderFile::create(dir, order, lock));
  if (domains->has_socket()) file.note_socket();
  if (domains->state_of(domain) == ownership::DomainState::kPausedForMove) file.note_paused();
  std::vector<std::string> words = file.wrap(command, domains->file_of(domain));
  auto note_exit = [errors, vm = domain.name(), domains = std::move(domains), exit = move.exit_,
                    on_exit = std::move(on_exit)](const std::optional<std::string>& how) {
    if (how) {
      exit->store(Exit{errors->added_to(*how), /*may_have_failed=*/true});
    } else if (Result<std::vector<v1::Vm>> all = domains->list(); !all) {
      exit->store(Exit{"succeeded, but the agent has failed at " + all.error().message});
    } else if (std::ranges::count(*all, vm, &v1::Vm::name) > 0) {
      exit->store(Exit{"succeeded, but left the domain here: it must wait"});
    } else {
      exit->store(Exit{});
    }
    on_exit();
  };
  Result<> started =
      start_command({.words = std::move(words),
                     .variables = {"PAGEFERRY_VM=" + domain.name(), "PAGEFERRY_DESTINATION=" + peer,
                                   "PAGEFERRY_DESTINATION_ADDRESS=" + address},
                     .errors = &errors->fd(),
                     .input = &lock,
                     .on_start = [&](pid_t process) { file.note_process(process); }},
                    std::move(note_exit));
  if (!started) {
    file.remove();
    return fail(Error::Kind::kRefused, "{}; check libvirt.migrate_command",
                started.error().message);
  }
  move.file_ = std::move(file);
  log::info("asked libvirt to move a domain", {{"vm", domain.name()}, {"peer", peer}});
  return move;
}

OrderedMove OrderedMove::adopt(OrderFile file) {
  OrderedMove move;
  move.order_ = file.order();
  move.is_redirected_ = file.was_redirected();
  if (std::optional<int64_t> ended = file.ended_unix_ms()) {
    std::optional<OrderFile::Doubt> doubt = file.doubt();
    move.ending_ = {.unix_ms = *ended,
                    .outcome = doubt ? Outcome::kUnknown : Outcome::kCompleted,
                    .reason = doubt ? doubt->reason : kMovedByQemu,
                    .may_have_failed = doubt && doubt->may_have_failed,
                    .was_never_offered = !doubt};
  }
  move.file_ = std::move(file);
  return move;
}

std::optional<OrderedMove::Exit> OrderedMove::exit() const {
  if (exit_) return exit_->load();
  if (file_.may_be_running()) return std::nullopt;
  if (file_.has_moved()) return Exit{};
  return Exit{"ended after the agent that started it", !file_.has_succeeded()};
}

void OrderedMove::end(const Exit& exit, OrderVerdict verdict, int64_t ended_unix_ms) {
  ending_ = {.unix_ms = ended_unix_ms,
             .outcome = outcome_of(verdict),
             .reason = reason_for(verdict, exit.failure),
             .may_have_failed = exit.may_have_failed,
             .was_never_offered = file_.has_moved()};
}

void OrderedMove::close(const Exit& exit, OrderVerdict verdict, int64_t ended_unix_ms) {
  end(exit, verdict, ended_unix_ms);
  const Ending ending = ending_.value_or(Ending());
  if (ending.outcome == Outcome::kUnknown)
    return file_.keep_as_unknown(ending.unix_ms, {ending.reason, ending.may_have_failed});
  if (ending.outcome == Outcome::kCompleted && ending.was_never_offered)
    return file_.keep_as_moved(ending.unix_ms);
  file_.remove();
  file_.forget();
}

bool OrderedMove::led_to(const v1::Migration& migration) const {
  return migration.role() == v1::ROLE_SOURCE && migration.vm() == vm() &&
         migration.started_unix_ms() >= order_.started_unix_ms() &&
         (!ending_ || migration.started_unix_ms() <= ending_->unix_ms);
}

ownership::Order OrderedMove::evidence() const {
  if (!ending_) return {};
  return {.verdict = ending_->outcome, .was_never_offered = ending_->was_never_offered};
}

v1::Migration OrderedMove::status(const v1::Migration* latest, bool is_carried) const {
  ownership::DomainEvidence records{.order = evidence()};
  if (latest != nullptr) records.transfer = transfer_of(*latest);
  const auto outcome = static_cast<v1::Outcome>(fate_of(records).outcome);

  v1::Migration status = latest != nullptr ? *latest : order_;
  if (latest == nullptr) status.set_mover(v1::MOVER_NONE);
  if (!is_carried) {
    status.set_id(id());
    status.set_managed(true);
    status.set_started_unix_ms(order_.started_unix_ms());
    status.set_memory_bytes(order_.memory_bytes());
  }
  bool has_moved = status.outcome() == v1::OUTCOME_COMPLETED;
  // The command may have failed because somebody else was moving the domain, to another host.
  bool is_overtaken = has_moved && ending_ && ending_->may_have_failed;
  if (!is_overtaken && !is_redirected_) status.set_peer(order_.peer());
  bool is_as_told = latest != nullptr && outcome == latest->outcome();
  if (!is_carried || (!is_as_told && !has_moved)) {
    status.set_total_s(
        seconds_between(order_.started_unix_ms(), ending_ ? ending_->unix_ms : unix_ms()));
  }
  if (is_as_told && (is_carried || !ending_ || status.shut_down())) return status;

  status.set_outcome(outcome);
  if (!ending_) {
    // The agent's own moves all end in postcopy, even if nothing is left to send.
    const bool was_in_postcopy = status.postcopy_s() > 0 || (is_carried && has_moved);
    status.set_phase(was_in_postcopy ? v1::PHASE_POSTCOPY
                     : has_moved     ? v1::PHASE_HANDOVER
                                     : v1::PHASE_PREPARE);
    // A try that has failed does not fall back behind the phase that it had reached.
    if (is_carried && status.phase() == v1::PHASE_PREPARE)
      status.set_phase(transfer_of(status).had_blackout ? v1::PHASE_HANDOVER : v1::PHASE_PRECOPY);
    status.clear_shut_down();
    status.set_waiting_for("libvirt");
    return status;
  }
  status.set_phase(v1::PHASE_ENDED);
  status.clear_waiting_for();
  // QEMU knows better than the command why a move has failed.
  if (!is_as_told || outcome != v1::OUTCOME_FAILED || status.reason().empty())
    status.set_reason(ending_->reason);
  if (outcome == v1::OUTCOME_UNKNOWN && ending_->outcome == Outcome::kCompleted)
    status.set_reason("libvirt.migrate_command succeeded, but no destination has confirmed that");
  if (outcome == v1::OUTCOME_COMPLETED) {
    status.set_progress(1);
    status.clear_progress_is_unknown();
    if (!is_carried) status.set_mover(v1::MOVER_QEMU);
  }
  return status;
}

}  // namespace pageferry
