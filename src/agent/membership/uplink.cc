#include "agent/membership/uplink.h"

#include <algorithm>
#include <ranges>

#include "base/fleet_timing.h"
#include "daemon/log.h"
#include "daemon/printable.h"
#include "os/wait.h"

namespace pageferry {
namespace {

constexpr Duration kRedialDelay = 400ms;
constexpr Duration kBusyInterval = 100ms;
constexpr Duration kComplaintInterval = 1min;

// The part of a report that cannot wait for the next regular one.
std::string news_of(const v1::Report& report) {
  std::string news = std::to_string(report.copy().version());
  for (const v1::Vm& vm : report.vms()) news += vm.name() + static_cast<char>(vm.state());
  for (const v1::Migration& m : report.migrations()) news += m.id() + static_cast<char>(m.phase());
  return news;
}

// The agent would refuse to move it. `migrations` are oldest first.
void note_if_left_paused(v1::Vm& vm, std::span<const v1::Migration> migrations) {
  auto is_its = [&](const v1::Migration& m) {
    return m.vm() == vm.name() && m.presence_id() == vm.presence_id();
  };
  auto last = std::find_if(migrations.rbegin(), migrations.rend(), is_its);
  if (vm.managed() || last == migrations.rend() || !last->still_paused()) return;
  vm.set_obstacle(
      fmt::format("it is still paused; `pageferry cancel {}` tries to resume it", last->id()));
}

v1::Migration failure_to_start(const v1::MigrateRequest& request, const Error& error) {
  v1::Migration migration;
  migration.set_vm(request.vm());
  migration.set_role(v1::ROLE_SOURCE);
  migration.set_peer(request.destination_name());
  migration.set_phase(v1::PHASE_ENDED);
  migration.set_outcome(v1::OUTCOME_FAILED);
  migration.set_reason(error.message);
  return printable(std::move(migration));
}

}  // namespace

Uplink::Uplink(Control& control, Store& store, std::vector<std::shared_ptr<grpc::Channel>> planners,
               Facts facts, std::function<void()> wake, OtherVms other_vms)
    : control_(control),
      store_(store),
      planners_(std::move(planners)),
      facts_(std::move(facts)),
      wake_(std::move(wake)),
      other_vms_(std::move(other_vms)) {
  if (store_.granted()) set_closed(true);
}

Instant Uplink::step() {
  if (!call_) {
    if (now() < redial_at_) return redial_at_;
    call_.emplace(planners_[attempts_ % planners_.size()], wake_);
    session_ = {.heard = now()};
    rivals_.emplace();
  }
  if (Result<> heard = listen(); !heard) {
    hang_up(heard.error().message);
    return redial_at_;
  }
  if (auto elder = rivals_->look(planners_, attempts_ % planners_.size(), session_.office)) {
    log::warn("two planners are in office, so etcd may be split; going to the other");
    call_.reset();
    attempts_ = *elder;
    return now();
  }
  report();
  return under_way_.empty() ? session_.report_due : now() + kBusyInterval;
}

Result<> Uplink::listen() {
  for (const v1::Orders& orders : call_->take()) {
    auto answered = session_.written.find(orders.answers());
    if (answered == session_.written.end()) return fail("its orders answer no report");
    session_.written.erase(session_.written.begin(), answered);
    if (session_.obeyed == 0) log::info("attending a planner");
    // The lease under which late orders were given may have run out. The next report shows that
    // they had no effect, and a planner that is still in office gives them again.
    if (now() <= answered->second + kOrderLife) {
      obey(orders, answered->second);
    } else {
      session_.voided = orders.number();
      tell_of_vms_that_have_gone(orders);
    }
    if (orders.has_copy()) {
      store_.keep_copy(orders.copy());
      session_.has_no_copy = false;
    }
    if (orders.report_now()) session_.report_due = {};
    session_.office = orders.office();
    session_.obeyed = orders.number();
    session_.unanswered = 0;
    session_.heard = now();
    next_complaint_ = {};
  }
  if (std::optional<std::string> ending = call_->ending()) return fail("{}", *ending);
  // Only a first report can show it.
  if (session_.has_no_copy && store_.copy_version() != 0)
    return fail("this host's copy of the intent has turned up");
  // If it was we who stalled, the planner has had nothing to answer.
  if (now() > session_.heard + kFleetSilence &&
      session_.unanswered >= kFleetSilence / kReportInterval) {
    return fail("it is silent");
  }
  return {};
}

// A host that was cordoned while it was stalled or cut off meets no VM before it has heard of that.
void Uplink::obey(const v1::Orders& orders, Instant answered) {
  if (orders.stays_open()) open_until_ = answered + kOpenTime;
  control_.stay_open_until(open_until_);
  if (orders.has_granted()) store_.set_granted(orders.granted(), orders.grant());
  if (orders.has_closed() || store_.granted()) set_closed(orders.closed() || store_.granted());
  for (const v1::MigrateRequest& request : orders.migrate()) {
    Result<v1::Migration> started = control_.migrate(request);
    if (started) under_way_[started->id()] = started->vm();
    if (!started) not_started_.push_back(failure_to_start(request, started.error()));
  }
  // This is refused once the VM has been handed over, and the move then has to go on.
  for (const std::string& id : orders.cancel()) std::ignore = control_.cancel(id);
  // This is refused only when it is no longer needed.
  for (const std::string& vm : orders.switch_over()) std::ignore = control_.switch_over(vm);
}

// The planner could not tell otherwise that such a VM has not been lost by its move.
void Uplink::tell_of_vms_that_have_gone(const v1::Orders& void_orders) {
  for (const v1::MigrateRequest& request : void_orders.migrate()) {
    if (std::ranges::count(control_.vms(), request.vm(), &v1::Vm::name) > 0) continue;
    not_started_.push_back(
        failure_to_start(request, fail("it had stopped before its order came").error()));
  }
}

void Uplink::set_closed(bool closed) {
  if (std::exchange(closed_, closed) != closed) control_.set_closed(closed);
}

void Uplink::report() {
  Instant written = now();
  v1::Report report;
  // In this order, a VM that arrives meanwhile is in at least one of the two lists.
  std::vector<v1::Migration> migrations = control_.migrations();
  add_attempts(migrations);
  hold_back_pauses(migrations);
  std::vector<v1::Vm> vms = control_.vms();
  end_orphans(migrations, vms);
  for (v1::Vm& vm : vms) note_if_left_paused(vm, migrations);
  add_migrations(std::move(migrations), report);
  report.mutable_vms()->Add(vms.begin(), vms.end());
  report.mutable_copy()->set_version(store_.copy_version());
  std::string news = news_of(report);
  if (written < session_.report_due && news == session_.last_news) return;

  // This may take long, so it comes before the report is dated.
  if (other_vms_) {
    for (v1::Vm& vm : other_vms_(vms, closed_ == true)) *report.add_vms() = std::move(vm);
  }
  report.set_number(++session_.reports);
  report.set_obeyed(session_.obeyed);
  report.set_voided(session_.voided);
  report.set_unix_ms(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  report.set_steady_ms(now().time_since_epoch() / 1ms);
  *report.mutable_facts() = facts_(vms);
  if (closed_) report.set_closed(*closed_);
  report.set_granted(store_.granted());
  report.set_grant(store_.grant_number());
  report.set_disk_problem(printable(store_.problem()));
  if (report.number() == 1) {
    *report.mutable_copy() = store_.copy();
    session_.has_no_copy = report.copy().version() == 0;
  }

  session_.written[report.number()] = written;
  ++session_.unanswered;
  session_.report_due = written + kReportInterval;
  session_.last_news = std::move(news);
  call_->send(std::move(report));
}

// A drain answers for whatever leaves its host. One that has left the domain as it was matters only
// to a planner that saw it begin, and may have been counted as an order of an earlier agent.
void Uplink::add_attempts(std::vector<v1::Migration>& migrations) {
  std::vector<v1::Migration> attempts = control_.attempts();
  std::erase_if(attempts, [&](const v1::Migration& m) {
    bool has_stayed = m.outcome() == v1::OUTCOME_FAILED || m.outcome() == v1::OUTCOME_CANCELLED;
    return has_stayed && m.guest() != v1::GUEST_PAUSED_BY_MOVE && !under_way_.contains(m.id());
  });
  for (v1::Migration& attempt : attempts) {
    auto later = std::ranges::find_if(migrations, [&](const v1::Migration& m) {
      return m.started_unix_ms() > attempt.started_unix_ms();
    });
    migrations.insert(later, std::move(attempt));
  }
}

// A planner judges each ending once. So one waits until libvirt has run the domain again, or has
// had its time to.
void Uplink::hold_back_pauses(std::span<v1::Migration> migrations) {
  const std::set<std::string> were_held = std::exchange(held_back_, {});
  for (v1::Migration& m : migrations) {
    // Its QEMU has gone first.
    if (were_held.contains(m.id()) && m.guest() == v1::GUEST_UNSPECIFIED) m.set_still_paused(true);
    if (m.guest() != v1::GUEST_PAUSED_BY_MOVE || m.still_paused()) continue;
    held_back_.insert(m.id());
    m.set_phase(v1::PHASE_HANDOVER);
    m.clear_outcome();
  }
}

// A disk that was full or is old can tell of a migration whose VMM has long gone. Once every living
// VMM is attached, this host has no part in it, and it must not keep the host from being drained.
// The record itself is left for an operator, since ending it would tell the other host something.
void Uplink::end_orphans(std::span<v1::Migration> migrations, std::span<const v1::Vm> vms) {
  for (v1::Migration& m : migrations) {
    if (m.phase() != v1::PHASE_UNSPECIFIED) continue;
    bool has_just_attached = std::ranges::any_of(vms, [&](const v1::Vm& vm) {
      return vm.name() == m.vm() &&
             (vm.state() == v1::Vm::STATE_LEAVING || vm.state() == v1::Vm::STATE_ARRIVING);
    });
    if (!orphans_.contains(m.id()) && (has_just_attached || !facts_(vms).unaccounted().empty())) {
      continue;
    }
    orphans_.insert(m.id());
    m.set_phase(v1::PHASE_ENDED);
    m.set_outcome(v1::OUTCOME_UNKNOWN);
    m.set_reason("its VMM has gone, and its ending is not on the disk");
  }
}

// A move that libvirt was asked for takes on the id of the migration that it leads to.
void Uplink::follow_new_ids(std::span<const v1::Migration> all) {
  for (const auto& [id, vm] : std::exchange(under_way_, {})) {
    auto same = std::ranges::find(all.rbegin(), all.rend(), id, &v1::Migration::id);
    if (same == all.rend())
      same = std::ranges::find(all.rbegin(), all.rend(), vm, &v1::Migration::vm);
    if (same != all.rend()) under_way_[same->id()] = vm;
  }
}

void Uplink::add_migrations(std::vector<v1::Migration> all, v1::Report& report) {
  // The last planner may have died before it heard or stored how these ended.
  size_t to_retell = session_.reports == 0 ? kRetoldEndings : 0;
  size_t arrivals_to_retell = to_retell;
  size_t older_losses_to_retell = to_retell / 4;
  for (const v1::Migration& m : std::views::reverse(all)) {
    if (m.outcome() == v1::OUTCOME_UNSPECIFIED) continue;
    bool is_judged = m.role() == v1::ROLE_SOURCE || m.outcome() == v1::OUTCOME_LOST;
    bool is_grave = m.outcome() == v1::OUTCOME_LOST || m.outcome() == v1::OUTCOME_UNKNOWN;
    size_t& judged = to_retell == 0 && is_grave ? older_losses_to_retell : to_retell;
    size_t& left = is_judged ? judged : arrivals_to_retell;
    if (left == 0 || (!is_judged && m.outcome() != v1::OUTCOME_COMPLETED)) continue;
    under_way_[m.id()] = m.vm();
    --left;
  }
  follow_new_ids(all);
  const std::map<std::string, v1::Outcome> had_ended = std::exchange(ended_, {});
  for (v1::Migration& migration : all) {
    bool has_ended = migration.outcome() != v1::OUTCOME_UNSPECIFIED;
    if (!has_ended) under_way_[migration.id()] = migration.vm();
    if (has_ended) ended_[migration.id()] = migration.outcome();
    // It may have begun and ended between two looks, or have turned out to have arrived after all.
    auto before = had_ended.find(migration.id());
    bool is_news = session_.reports > 0 &&
                   (before == had_ended.end() || (before->second == v1::OUTCOME_LOST &&
                                                  migration.outcome() == v1::OUTCOME_COMPLETED));
    if (has_ended && under_way_.erase(migration.id()) == 0 && !is_news) continue;
    *report.add_migrations() = printable(std::move(migration));
  }
  for (v1::Migration& failed : not_started_) *report.add_migrations() = std::move(failed);
  not_started_.clear();
}

void Uplink::hang_up(std::string_view why) {
  call_.reset();
  redial_at_ = now() + (++attempts_ % planners_.size() == 0 ? kRedialDelay : 0s);
  if (now() < next_complaint_) return;
  next_complaint_ = now() + kComplaintInterval;
  log::warn("looking for the active planner", {{"left_the_last_because", why}});
}

}  // namespace pageferry
