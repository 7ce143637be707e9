#include "fleet/planner/office.h"

#include <unistd.h>

#include "base/fleet_timing.h"
#include "daemon/log.h"
#include "os/wait.h"

namespace pageferry::fleet {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kElectionInterval = 250ms;
constexpr Duration kCallerPatience = 3s;
constexpr Duration kComplaintInterval = 5s;
constexpr std::string_view kStandingBy = "this planner is not the active one";

int64_t unix_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

std::string this_process() {
  std::array<char, 256> host{};
  ::gethostname(host.data(), host.size() - 1);
  return fmt::format("process {} on {}", ::getpid(), host.data());
}

}  // namespace

Office::Office(PlannerConfig config, Etcd store, const SealKey& key)
    : config_(std::move(config)),
      key_(key),
      store_(std::move(store)),
      keeper_(std::bind_front(&Office::stand_for_election, this)),
      dispatcher_(std::bind_front(&Office::give_orders, this)) {}

void Office::resign() { keeper_ = {}; }

void Office::replace_keys(Etcd store, const SealKey& key) {
  Lock lock(mutex_);
  if (std::optional<v1::Intent> intent = unseal(stored_, key_.load())) {
    stored_ = seal(*intent, key);
  }
  key_.store(key);
  fresh_store_ = std::move(store);
}

Result<> Office::check_pulse() {
  Lock lock(mutex_);
  if (!std::exchange(keeper_has_run_, false)) return fail("the thread for etcd is stuck");
  if (!std::exchange(dispatcher_has_run_, false)) return fail("the thread for orders is stuck");
  return {};
}

// Only the keeper uses the store, so it is the one to change it.
void Office::begin_round() {
  Lock lock(mutex_);
  keeper_has_run_ = true;
  if (fresh_store_) store_ = *std::exchange(fresh_store_, std::nullopt);
}

void Office::stand_for_election(std::stop_token stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kElectionInterval)) {
    begin_round();
    Result<std::optional<Seat>> seat = Seat::try_take(store_, config_.cell, this_process());
    if (!seat) complain(seat.error());
    if (!seat || !*seat) continue;
    log::info("elected", {{"cell", config_.cell}, {"intent", (*seat)->found().version()}});
    serve_term(**seat, stop);
    end_term();
    (*seat)->leave();
    log::info("out of office", {{"cell", config_.cell}});
  }
}

void Office::serve_term(Seat& seat, std::stop_token stop) {
  v1::Intent intent = seat.found();
  Lock lock(mutex_);
  ++terms_;
  cell_.emplace(config_.cell, config_.limits, now(), unix_ms());
  cell_->recall(intent);
  stored_.Clear();

  while (!stop.stop_requested() && !seat.is_lost()) {
    lease_expiry_ = seat.expiry();
    if (cell_->intent().version() != intent.version()) intent = cell_->intent();
    lock.unlock();
    begin_round();
    Result<> kept = seat.keep(intent);
    if (!kept) complain(kept.error());
    if (!kept) std::this_thread::sleep_for(kPollInterval);
    lock.lock();
    if (kept && stored_.version() != intent.version()) {
      stored_ = seal(intent, key_.load());
      cell_->handle_stored(intent.version());
    }
    polled_.wait_for(lock, kPollInterval,
                     [&] { return cell_->intent().version() != intent.version(); });
  }
}

void Office::end_term() {
  Lock lock(mutex_);
  cell_.reset();
  for (auto [host, line] : std::exchange(lines_, {})) line->hang_up(kStandingBy);
}

void Office::complain(const Error& error) {
  if (now() < next_complaint_) return;
  next_complaint_ = now() + kComplaintInterval;
  log::warn("trouble with etcd", {{"error", error.message}});
}

// Each report that the cell has was written before this test, and orders are void kOrderLife after
// the report that they answer. So however late they leave or arrive, none outlives the lease.
bool Office::holds_lease() const { return cell_ && now() + kOrderLife <= lease_expiry_; }

void Office::give_orders(std::stop_token stop) {
  std::string last_doubt;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kPollInterval)) {
    Lock lock(mutex_);
    dispatcher_has_run_ = true;
    if (!holds_lease()) continue;
    bool was_in_roll_call = cell_->in_roll_call();
    for (auto& [host, orders] : cell_->poll(now())) {
      if (orders.has_copy()) *orders.mutable_copy() = stored_;
      lines_.at(host)->send(std::move(orders));
    }
    if (was_in_roll_call && !cell_->in_roll_call()) log::info("active", {{"hosts", lines_.size()}});
    std::string doubt = cell_->in_roll_call() ? "" : cell_->doubt();
    if (std::exchange(last_doubt, doubt) != doubt && !doubt.empty()) {
      log::warn("the cell has stopped", {{"why", doubt}});
    }
    for (const std::string& news : cell_->take_news()) log::info("news", {{"what", news}});
    polled_.notify_all();
  }
}

void Office::hear(const std::string& host, Line& line, v1::Report& report) {
  std::optional<v1::Intent> copy;
  if (report.number() == 1) {
    copy = unseal(report.copy(), key_.load());
    if (!copy) report.clear_copy();
  }
  Lock lock(mutex_);
  if (!cell_) return line.hang_up(kStandingBy);
  if (report.number() == 1) {
    Line* older = std::exchange(lines_[host], &line);
    if (older != nullptr && older != &line) older->hang_up("this host has called again");
  }
  if (auto known = lines_.find(host); known == lines_.end() || known->second != &line) {
    return line.hang_up("this call is out of date");
  }
  if (copy && copy->version() > cell_->intent().version()) {
    log::warn("etcd was behind a host's copy of the intent",
              {{"host", host}, {"had", cell_->intent().version()}, {"now", copy->version()}});
    cell_->recall(*std::move(copy));
  } else if (copy && cell_->has_missed(copy->version())) {
    log::error("changes were lost with etcd's data; check cordons, drains and the rollout",
               {{"host", host}, {"its_copy", copy->version()}});
    cell_->handle_missed(copy->version());
  }
  cell_->handle_report(host, report, now());
}

void Office::forget(const std::string& host, const Line& line) {
  Lock lock(mutex_);
  auto known = lines_.find(host);
  if (known == lines_.end() || known->second != &line) return;
  lines_.erase(known);
  cell_->handle_hang_up(host);
}

Result<> Office::check_active() const {
  if (!cell_) return fail("{}", kStandingBy);
  if (!holds_lease()) return fail("the active planner has lost touch with etcd");
  if (cell_->in_roll_call()) return fail("a new planner is waiting for the hosts to report");
  return {};
}

Result<> Office::await(Lock& lock, std::string_view what,
                       const std::function<Result<bool>()>& settled) {
  uint64_t term = terms_;
  Instant deadline = now() + kCallerPatience;
  while (!PF_TRY(settled())) {
    polled_.wait_until(lock, deadline);
    PF_TRY(check_active());
    if (term != terms_ || now() >= deadline) return fail("still waiting for {}", what);
  }
  return {};
}

Result<> Office::look(const std::function<Result<>(Cell&)>& action) {
  Lock lock(mutex_);
  PF_TRY(check_active());
  return action(*cell_);
}

Result<> Office::change(const std::function<Result<>(Cell&)>& action, Doubt doubt) {
  Lock lock(mutex_);
  PF_TRY(check_active());
  if (doubt == Doubt::kHeed && !cell_->trusts_intent()) return fail("{}", cell_->doubt());
  PF_TRY(action(*cell_));
  uint64_t version = cell_->intent().version();
  return await(lock, "etcd and the witnesses to store the change; see `pageferry hosts`",
               [&] { return cell_->safe_version() >= version; });
}

Result<> Office::grant_reboot(const std::string& host) {
  Lock lock(mutex_);
  PF_TRY(check_active());
  uint64_t ticket = PF_TRY(cell_->ask_to_reboot(host));
  return await(lock, "the host's agent", [&] { return cell_->grant_reboot(host, ticket); });
}

}  // namespace pageferry::fleet
