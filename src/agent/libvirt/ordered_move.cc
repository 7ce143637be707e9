#include "agent/libvirt/ordered_move.h"

#include <algorithm>
#include <thread>

#include "agent/config/config.h"
#include "agent/host/command.h"
#include "agent/libvirt/last_words.h"
#include "agent/observing/status.h"
#include "daemon/log.h"
#include "daemon/printable.h"
#include "net/endpoint.h"
#include "os/random.h"
#include "os/wall_clock.h"

namespace pageferry {
namespace {

constexpr Duration kBetweenQuestions = 200ms;

// The host goes into an operator's script, and a planner or a client of the API chose it.
Result<> validate_host(std::string_view host) {
  auto is_plain = [](unsigned char c) { return c < 128 && (std::isalnum(c) != 0 || c == ':'); };
  auto is_allowed = [&](char c) { return is_plain(c) || c == '.' || c == '-' || c == '_'; };
  if (!host.empty() && is_plain(host[0]) && std::ranges::all_of(host, is_allowed)) return {};
  return fail(Error::Kind::kInvalid, "the destination is neither a host's name nor its address");
}

Result<bool> is_here(Domains& domains, const std::string& name) {
  if (domains.is_left_in_postcopy(name)) {
    return fail("libvirt.migrate_command has left the domain paused here, in a postcopy");
  }
  return std::ranges::count(PF_TRY(domains.list()), name, &v1::Vm::name) > 0;
}

// With --p2p, libvirtd carries on with a move whose virsh has died or has given up on it.
bool may_yet_leave(Domains& domains, const OrderFile& file) {
  const std::string& name = file.order().vm();
  return is_here(domains, name).value_or(false) && domains.may_have_job(name, file.had_socket());
}

// A libvirtd that has restarted leaves a domain paused if it does not know what came of its move.
Result<bool> has_stayed(Domains& domains, const OrderFile& file) {
  const std::string& name = file.order().vm();
  if (!PF_TRY(is_here(domains, name))) return false;
  bool is_paused_anew = !file.was_paused() && domains.is_paused_by_move(name).value_or(false);
  if (!is_paused_anew && !domains.is_paused_after_restart(name, file.order().started_unix_ms()))
    return true;
  return fail("libvirt.migrate_command has left the domain paused here, and it may run elsewhere");
}

}  // namespace

Result<OrderedMove> OrderedMove::start(std::span<const std::string> command, const v1::Vm& domain,
                                       const v1::MigrateRequest& request,
                                       std::shared_ptr<Domains> domains,
                                       const std::filesystem::path& dir) {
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
  if (domains->is_paused_by_move(domain.name()).value_or(false)) file.note_paused();
  std::vector<std::string> words = file.wrap(command, domains->file_of(domain));
  auto on_exit = [errors, file, domains = std::move(domains),
                  exit = move.exit_](std::optional<std::string> how) {
    if (how) how = errors->added_to(*how);
    while (how && may_yet_leave(*domains, file)) std::this_thread::sleep_for(kBetweenQuestions);
    Exit judged = judge(how, has_stayed(*domains, file));
    judged.may_have_failed = how.has_value();
    judged.was_never_offered = file.has_moved();
    close(file, judged);
    exit->store(std::move(judged));
  };
  Result<> started =
      start_command({.words = std::move(words),
                     .variables = {"PAGEFERRY_VM=" + domain.name(), "PAGEFERRY_DESTINATION=" + peer,
                                   "PAGEFERRY_DESTINATION_ADDRESS=" + address},
                     .errors = &errors->fd(),
                     .input = &lock,
                     .on_start = [&](pid_t process) { file.note_process(process); }},
                    std::move(on_exit));
  if (!started) {
    file.remove();
    return fail(Error::Kind::kRefused, "{}; check libvirt.migrate_command",
                started.error().message);
  }
  move.file_ = std::move(file);
  log::info("asked libvirt to move a domain", {{"vm", domain.name()}, {"peer", peer}});
  return move;
}

OrderedMove OrderedMove::adopt(OrderFile file, std::shared_ptr<Domains> domains) {
  OrderedMove move;
  move.order_ = file.order();
  move.is_redirected_ = file.was_redirected();
  move.exit_ = std::make_shared<Synchronized<std::optional<Exit>>>();
  if (std::optional<int64_t> ended = file.ended_unix_ms()) {
    std::optional<OrderFile::Doubt> doubt = file.doubt();
    move.exit_->store(doubt
                          ? Exit{*ended, v1::OUTCOME_UNKNOWN, doubt->reason, doubt->may_have_failed}
                          : moved_by_qemu(*ended));
  }
  move.file_ = std::move(file);
  move.domains_ = std::move(domains);
  std::ignore = move.exit();  // One that has ended did not lead to what begins from now on.
  return move;
}

std::optional<OrderedMove::Exit> OrderedMove::exit() const {
  return exit_->with([&](std::optional<Exit>& exit) {
    if (!exit && domains_ && !file_.may_be_running()) {
      exit = judge_adopted();
      close(file_, *exit);
    }
    return exit;
  });
}

OrderedMove::Exit OrderedMove::judge_adopted() const {
  if (file_.has_moved()) return moved_by_qemu(unix_ms());
  Exit judged =
      judge("ended after the agent that started it",
            may_yet_leave(*domains_, file_)
                ? fail("libvirt.migrate_command has ended, but libvirt's job may not have")
                : has_stayed(*domains_, file_));
  judged.may_have_failed = !file_.has_succeeded();
  return judged;
}

OrderedMove::Exit OrderedMove::moved_by_qemu(int64_t unix_ms) {
  return {.unix_ms = unix_ms,
          .outcome = v1::OUTCOME_COMPLETED,
          .reason = "QEMU's own migration moved it",
          .was_never_offered = true};
}

void OrderedMove::close(const OrderFile& file, const Exit& exit) {
  if (exit.outcome == v1::OUTCOME_UNKNOWN)
    return file.keep_as_unknown(exit.unix_ms, {exit.reason, exit.may_have_failed});
  if (exit.outcome == v1::OUTCOME_COMPLETED && file.has_moved())
    return file.keep_as_moved(exit.unix_ms);
  file.remove();
  file.forget();
}

OrderedMove::Exit OrderedMove::judge(const std::optional<std::string>& failure,
                                     Result<bool> is_here) {
  if (!is_here) return {unix_ms(), v1::OUTCOME_UNKNOWN, is_here.error().message};
  if (!failure && !*is_here) return moved_by_qemu(unix_ms());
  return {unix_ms(), *is_here ? v1::OUTCOME_FAILED : v1::OUTCOME_UNKNOWN,
          printable("libvirt.migrate_command " +
                    failure.value_or("succeeded, but left the domain here: it must wait"))};
}

bool OrderedMove::led_to(const v1::Migration& migration) const {
  std::optional<Exit> exit = this->exit();
  return migration.role() == v1::ROLE_SOURCE && migration.vm() == vm() &&
         migration.started_unix_ms() >= order_.started_unix_ms() &&
         (!exit || migration.started_unix_ms() <= exit->unix_ms);
}

v1::Migration OrderedMove::status(const v1::Migration* ours) const {
  std::optional<Exit> exit = this->exit();
  v1::Migration status = ours != nullptr ? *ours : order_;
  if (ours == nullptr) {
    status.set_managed(true);
    status.set_mover(v1::MOVER_NONE);
  }
  bool has_moved = status.outcome() == v1::OUTCOME_COMPLETED;
  // The command may have failed because somebody else was moving the domain, to another host.
  bool is_overtaken = has_moved && exit && exit->may_have_failed;
  if (!is_overtaken && !is_redirected_) status.set_peer(order_.peer());
  if (ours != nullptr && ours->outcome() == v1::OUTCOME_UNSPECIFIED) return status;
  if (ours != nullptr && exit && (has_moved || exit->outcome == v1::OUTCOME_FAILED)) return status;
  if (status.outcome() == v1::OUTCOME_LOST || status.shut_down()) return status;
  // libvirt is done with a paused domain before the agents have handed it over.
  bool is_unproven = exit && exit->outcome == v1::OUTCOME_COMPLETED && !exit->was_never_offered;
  if (status.outcome() == v1::OUTCOME_UNKNOWN && is_unproven) return status;

  if (!has_moved) {
    status.set_total_s(
        static_cast<double>((exit ? exit->unix_ms : unix_ms()) - order_.started_unix_ms()) / 1e3);
  }
  if (!exit) {
    status.set_phase(status.postcopy_s() > 0 ? v1::PHASE_POSTCOPY
                     : has_moved             ? v1::PHASE_HANDOVER
                                             : v1::PHASE_PREPARE);
    status.clear_outcome();
    status.set_waiting_for("libvirt");
    return status;
  }
  status.set_phase(v1::PHASE_ENDED);
  status.set_outcome(exit->outcome);
  status.set_reason(exit->reason);
  if (exit->outcome == v1::OUTCOME_COMPLETED) status.set_progress(1);
  if (exit->outcome == v1::OUTCOME_COMPLETED && ours == nullptr) status.set_mover(v1::MOVER_QEMU);
  return status;
}

// The command has the last word on where the domain is, and QEMU on why.
v1::Migration OrderedMove::status_with(const v1::Migration& attempt) const {
  v1::Migration status = this->status(nullptr);
  if (status.mover() == v1::MOVER_NONE) status.set_mover(attempt.mover());
  status.set_mover_reason(attempt.mover_reason());
  if (attempt.shut_down() && status.outcome() == v1::OUTCOME_UNKNOWN) {
    status.set_outcome(v1::OUTCOME_CANCELLED);
    status.set_shut_down(true);
    status.clear_reason();
  }
  bool both_failed =
      status.outcome() == v1::OUTCOME_FAILED && attempt.outcome() == status.outcome();
  if (both_failed && !attempt.reason().empty()) status.set_reason(attempt.reason());
  return status;
}

}  // namespace pageferry
