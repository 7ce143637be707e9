#include "agent/orders.h"

#include <algorithm>
#include <future>
#include <thread>

#include "agent/requests.h"
#include "core/ownership/staleness.h"
#include "os/poll_until.h"

namespace pageferry {
namespace {

using enum Error::Kind;

// A source that can be reached decides within a round trip.
constexpr Duration kCancelWait = 3s;
constexpr Duration kRerouteWait = 3s;

}  // namespace

Result<v1::Migration> Orders::order(std::string_view id_or_vm, Command command) {
  v1::Migration known = PF_TRY(listing_.status(id_or_vm));
  if (command == Command::kCancel) known = PF_TRY(await_last_word(known));
  if (command == Command::kCancel && has_ended(known)) {
    if (known.id() != id_or_vm) PF_TRY(listing_.check_is_still_here(known));
    // A later move of that VM may be under way, and have yet to reach this host.
    bool may_mean_another = known.role() == v1::ROLE_DESTINATION && known.id() != id_or_vm;
    if (known.outcome() != v1::OUTCOME_CANCELLED || !may_mean_another) return cancel_late(known);
    return fail(kRefused,
                "no migration of {} is under way here, and the last was cancelled; ask "
                "its source whether another has begun",
                known.vm());
  }
  if (awaits_last_word(known)) {
    if (command != Command::kAbandon)
      return fail(kRefused, "the migration is waiting for {}", known.waiting_for());
    stores_.stop_awaiting_source(known.id(), LastWord::kAbandoned);
    return listing_.status(known.id());
  }
  if (command == Command::kTakeBack || command == Command::kRetry)
    PF_TRY(check_is_not_stale(known));
  for (const auto& migration : stores_.current_attempts()) {
    if (to_string(migration->record().id) != known.id()) continue;
    if (command == Command::kTakeOver) PF_TRY(check_may_take_over(*migration));
    PF_TRY(command == Command::kCancel       ? migration->driver().cancel(kCancelWait)
           : command == Command::kSwitchOver ? migration->driver().switch_over()
           : command == Command::kAbandon    ? migration->driver().abandon()
           : command == Command::kTakeBack   ? migration->driver().take_back()
           : command == Command::kRetry      ? migration->driver().retry()
                                             : migration->driver().take_over());
    return migration->status();
  }

  known = PF_TRY(listing_.status(known.id()));
  if (command == Command::kCancel) known = PF_TRY(await_last_word(known));
  if (command == Command::kCancel && has_ended(known)) return cancel_late(known);
  if (command == Command::kAbandon && known.outcome() == v1::OUTCOME_UNKNOWN &&
      listing_.is_from_before_reboot(known))
    known.clear_phase();
  if (has_ended(known)) return fail(kRefused, "the migration has already ended");
  // The disk may be out of date, so without the ledger we cannot tell who owns the VM.
  if (command != Command::kAbandon) {
    return fail(kRefused, "the migration is waiting for {}", known.waiting_for());
  }
  if (known.phase() != v1::PHASE_UNSPECIFIED) {
    return fail(kRefused, "its VMM has just attached again; see `pageferry status`");
  }
  if (known.vmm_may_return()) {
    return fail(kRefused,
                "its VMM may still live, so the migration could still finish; continue that VMM, "
                "see in the agent's log why it is turned away, or end it first");
  }
  show_as_unknown(known, "abandoned by an operator after its VMM had gone");
  Result<> written = host_.history->save(known);
  farewells_.add(known.id());
  PF_TRY(written);
  return known;
}

Result<v1::MaxRate> Orders::set_max_rate(const v1::MaxRate& request) {
  std::optional<Rate> cap = PF_TRY(cap_for(request.gbit()));
  if (request.id_or_vm().empty()) {
    std::scoped_lock lock(*host_.driver.link_mutex);
    host_.driver.link.limit().set(cap);
    return request;
  }
  v1::Migration known = PF_TRY(listing_.status(request.id_or_vm()));
  for (const auto& migration : roster_.under_way()) {
    if (to_string(migration->record().id) != known.id()) continue;
    PF_TRY(migration->driver().set_max_rate(cap));
    return request;
  }
  return fail(kRefused, "the migration is not under way");
}

Result<v1::Migration> Orders::take_back(std::string_view id_or_vm) {
  v1::Migration known = PF_TRY(listing_.status(id_or_vm));
  if (Result<std::shared_ptr<Outgoing>> kept = find_outgoing(known))
    PF_TRY((*kept)->check_left_host_is_silent());
  return order(known.id(), Command::kTakeBack);
}

Result<v1::Migration> Orders::retry(const v1::RetryRequest& request) {
  if (!request.destination().empty()) return retry_elsewhere(request);
  if (request.bulk_port() != 0 || !request.destination_name().empty())
    return fail(kInvalid, "a destination's bulk port or name needs the destination itself");
  v1::Migration known = PF_TRY(listing_.status(request.id_or_vm()));
  if (Result<std::shared_ptr<Outgoing>> kept = find_outgoing(known))
    PF_TRY((*kept)->check_others_have_no_vm(known.peer()));
  return order(known.id(), Command::kRetry);
}

// The operator's word is given last, so that a step that fails or comes late begins nothing.
Result<v1::Migration> Orders::retry_elsewhere(const v1::RetryRequest& request) {
  v1::MigrateRequest route;
  route.set_destination(request.destination());
  route.set_bulk_port(request.bulk_port());
  route.set_destination_name(request.destination_name());
  Record to = PF_TRY(record_for(route));
  std::unique_lock turn(rerouting_, std::try_to_lock);
  if (!turn) return fail(kRefused, "another VM is just being sent elsewhere; try once more");
  v1::Migration known = PF_TRY(listing_.status(request.id_or_vm()));
  PF_TRY(check_is_not_stale(known));
  std::shared_ptr<Outgoing> last = PF_TRY(find_outgoing(known));
  PF_TRY(last->check_others_have_no_vm(to.peer.view()));
  Record moved = last->record();
  moved.take_route_of(to);
  PF_TRY(Farewells::check_would_answer(host_, moved, known.vm()));
  PF_TRY(last->reroute(to));
  auto has_gone = [&] { return std::ranges::count(roster_.under_way(), last) == 0; };
  if (!poll_until(now() + kRerouteWait, 2ms, has_gone))
    return fail(kRefused,
                "the agent is slow to change the route, and has begun nothing; try again");
  PF_TRY(last->rerouting());
  std::shared_ptr<Outgoing> next = PF_TRY(find_outgoing(known));
  roster_.spawn([next] { next->remember_route(); });
  return order(known.id(), Command::kRetry);
}

Result<std::shared_ptr<Outgoing>> Orders::find_outgoing(const v1::Migration& known) {
  if (has_ended(known)) return fail(kRefused, "the migration has already ended");
  if (known.role() != v1::ROLE_SOURCE)
    return fail(kRefused, "this is the destination; say that on {}", known.peer());
  for (const auto& migration : roster_.under_way()) {
    Record record = migration->record();
    if (record.role == Role::kSource && to_string(record.id) == known.id())
      return std::static_pointer_cast<Outgoing>(migration);
  }
  return fail(kRefused, "the migration is not under way; see `pageferry status`");
}

Result<> Orders::check_is_not_stale(const v1::Migration& known) {
  const ownership::Move copy = to_move(known);
  if (copy.role != Role::kSource) return {};
  ownership::Evidence evidence = stores_.evidence_on(copy);
  return check_may_revive(copy, evidence, stores_.managers_evidence_on(copy));
}

Result<> Orders::check_may_take_over(Migration& attempt) {
  const v1::Migration known = attempt.status();
  ownership::TakeOverEvidence evidence = stores_.evidence_for_take_over(known);
  evidence.listed = moves_of(known.vm(), listing_.migrations());
  return ownership::check_may_take_over(to_move(known), attempt.record().stage, evidence);
}

Result<v1::Migration> Orders::await_last_word(v1::Migration known) {
  for (Instant deadline = now() + kCancelWait; awaits_last_word(known);) {
    if (now() >= deadline)
      return fail(kPending, "this host is done with the VM, and waits for {}", known.waiting_for());
    std::this_thread::sleep_for(10ms);
    known = PF_TRY(listing_.status(known.id()));
  }
  return known;
}

Result<v1::Migration> Orders::cancel_late(const v1::Migration& ended) {
  if (ended.still_paused()) return resume_again(ended);
  bool is_lost = ended.outcome_for_peer() != v1::OUTCOME_UNSPECIFIED;
  PF_TRY(answer_to_late_cancel(last_word(ended).stage,
                               is_lost ? Resumption::kVmmGone : Resumption::kDone));
  return ended;
}

// The agent has stopped trying by itself, so that a stale copy does not start long afterwards.
Result<v1::Migration> Orders::resume_again(v1::Migration ended) {
  Vm vm = PF_TRY(host_.vms.find_running(ended.vm()));
  // No other migration may pause the VM before this command is on its way.
  PF_TRY(host_.vms.claim_leaving(vm));
  bool is_stale = !may_resume_again(to_move(ended), vm->presence_id(),
                                    moves_of(ended.vm(), listing_.migrations()));
  auto answer = std::make_shared<std::promise<Result<>>>();
  std::future<Result<>> future = answer->get_future();
  if (!is_stale) {
    vm->resume([this, answer, id = ended.id()](Result<> result) {
      if (result) host_.left_paused.note_resumed(id);
      answer->set_value(std::move(result));
    });
  }
  host_.vms.set_state(vm, v1::Vm::STATE_RUNNING);
  if (is_stale) return fail(kRefused, "the migration has ended, and {} has run since", ended.vm());
  if (future.wait_for(kCancelWait) != std::future_status::ready) {
    return fail(kPending, "the VMM has been told to resume the VM, and has not answered yet");
  }
  if (Result<> resumed = future.get(); !resumed) {
    return fail(kRefused, "the VM is still paused here, because {}", resumed.error().message);
  }
  ended = host_.history->find(ended.id()).value_or(ended);
  if (ended.still_paused()) show_as_resumed(ended);
  if (!host_.history->save(ended)) host_.metrics.count_disk_error();
  return ended;
}

}  // namespace pageferry
