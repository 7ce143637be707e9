#include "agent/libvirt/postcopy_orders.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "agent/host/records/state_file.h"
#include "agent/host/resources/command.h"
#include "agent/libvirt/last_words.h"
#include "daemon/log.h"
#include "daemon/printable.h"

namespace pageferry {
namespace {

using Error::Kind::kRefused;

constexpr const char* kRequest = ".postcopy";
constexpr Duration kBetweenLooks = 50ms;
constexpr Duration kBetweenIdleLooks = 500ms;
// A manager may act well after its command has returned, and is not to be flooded.
constexpr Duration kFirstRest = 2s;
constexpr Duration kLongestRest = 1min;
constexpr Duration kLongestRun = 1min;

// With all that it has started. Its id cannot be another group's while the process is there.
void end_command(const Fd& process, pid_t id) {
  if (::syscall(SYS_pidfd_send_signal, process.get(), 0, nullptr, 0) == 0) ::kill(-id, SIGKILL);
}

}  // namespace

PostcopyOrders::PostcopyOrders(Control& agent, std::vector<std::string> command,
                               std::shared_ptr<Domains> domains, std::filesystem::path dir)
    : agent_(agent),
      command_(std::move(command)),
      domains_(std::move(domains)),
      dir_(std::move(dir)) {
  if (!command_.empty())
    thread_ = std::jthread([this](const std::stop_token& stop) { serve(stop); });
}

PostcopyOrders::~PostcopyOrders() {
  thread_.request_stop();
  bell_.ring();
}

// A manager that is told to force a move which permits no postcopy may pause the guest instead.
Result<> PostcopyOrders::check_can_order(const v1::Migration& move) const {
  if (move.mover() != v1::MOVER_PAGEFERRY)
    return fail(kRefused, "only libvirt can cut short a move that pageferry does not carry");
  if (command_.empty()) {
    return fail(kRefused,
                "the VM's manager decides when postcopy begins; use `virsh migrate-postcopy`, or "
                "set libvirt.postcopy_command");
  }
  if (move.postcopy_order() == v1::Migration::POSTCOPY_ORDER_FORBIDDEN)
    return fail(kRefused, "the VM's manager has not permitted postcopy, as --postcopy would");
  return {};
}

Result<> PostcopyOrders::ask_for(const v1::Migration& move) {
  PF_TRY(check_can_order(move));
  PF_TRY(state_file::make_directory(dir_));
  if (!std::ofstream(request_for(move))) return fail_errno("noting the order in {}", dir_.native());
  ScopedLock lock(mutex_);
  orders_[move.id()].next_try = {};
  bell_.ring();
  return {};
}

std::filesystem::path PostcopyOrders::request_for(const v1::Migration& move) const {
  return dir_ / (move.id() + kRequest);
}

bool PostcopyOrders::is_asked_for(const v1::Migration& move) const {
  return ::access(request_for(move).c_str(), F_OK) == 0;
}

// A move that the agent does not know may yet come back with its VMM.
void PostcopyOrders::drop_spent_requests() const {
  std::error_code error;
  for (std::filesystem::directory_iterator file(dir_, error), end; file != end;
       file.increment(error)) {
    if (file->path().extension() != kRequest) continue;
    Result<v1::Migration> move = agent_.status(file->path().stem().native());
    if (move && move->phase() == v1::PHASE_ENDED) ::unlink(file->path().c_str());
  }
}

bool PostcopyOrders::is_wanted(const v1::Migration& move) {
  ScopedLock lock(mutex_);
  auto order = orders_.find(move.id());
  return (order != orders_.end() && order->second.has_been_due) || is_asked_for(move);
}

std::string PostcopyOrders::note_for(const v1::Migration& move) {
  if (move.postcopy_order() == v1::Migration::POSTCOPY_ORDER_GIVEN) return "";
  if (Result<> can = check_can_order(move); !can) {
    const bool is_due = move.postcopy_order() == v1::Migration::POSTCOPY_ORDER_DUE;
    return (is_due ? "precopy cannot end within the allowed downtime, and " : "") +
           can.error().message;
  }
  ScopedLock lock(mutex_);
  auto order = orders_.find(move.id());
  if (order == orders_.end()) return "";
  const std::string& last_result = order->second.last_result;
  const std::shared_ptr<Run>& run = order->second.run;
  if (!last_result.empty()) return last_result + "; precopy goes on";
  const bool is_over_cap = move.has_postcopy_cap() && !is_asked_for(move) &&
                           move.postcopy_forecast_s() > move.postcopy_cap().max_postcopy_s();
  if (!run) return is_over_cap ? "it would outlast libvirt.max_postcopy; precopy goes on" : "";
  return fmt::format("libvirt.postcopy_command has been running for {}; precopy goes on",
                     format_duration(now() - run->began));
}

void PostcopyOrders::serve(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    bool any_leaves = look();
    bell_.wait(now() + (any_leaves ? kBetweenLooks : kBetweenIdleLooks));
  }
  drop_all_but({}, kNever);
}

// Returns whether a domain is leaving.
bool PostcopyOrders::look() {
  Instant listed = now();
  std::vector<std::string> ids;
  for (const v1::Vm& vm : agent_.vms()) {
    if (!vm.managed() || vm.state() != v1::Vm::STATE_LEAVING) continue;
    Result<v1::Migration> move = agent_.status(vm.name());
    if (!move || move->role() != v1::ROLE_SOURCE || move->phase() == v1::PHASE_ENDED) continue;
    ids.push_back(move->id());
    if (!is_time_for(*move)) continue;
    std::shared_ptr<Run> run = start(vm);
    ScopedLock lock(mutex_);
    orders_[move->id()].run = std::move(run);
  }
  drop_all_but(ids, listed);
  if (ids.empty()) drop_spent_requests();
  return !ids.empty();
}

bool PostcopyOrders::is_time_for(const v1::Migration& move) {
  ScopedLock lock(mutex_);
  Order& order = orders_[move.id()];
  if (order.run) {
    std::optional<Result<>> result = order.run->result.load();
    if (!result && now() < order.run->began + kLongestRun) return false;
    if (!result) {
      end_command(order.run->process, order.run->id);
      result = fail("has not returned within {}", format_duration(kLongestRun));
    }
    order.last_result = printable("libvirt.postcopy_command " +
                                  (*result ? "has succeeded, but libvirt has yet to give the order"
                                           : result->error().message));
    if (!*result)
      log::warn("cannot have postcopy ordered", {{"id", move.id()}, {"error", order.last_result}});
    order.run.reset();
    order.rest = std::clamp(2 * order.rest, kFirstRest, kLongestRest);
    order.next_try = now() + order.rest;
  }
  bool is_due =
      move.postcopy_order() == v1::Migration::POSTCOPY_ORDER_DUE ||
      (move.postcopy_order() == v1::Migration::POSTCOPY_ORDER_PERMITTED && is_asked_for(move));
  order.has_been_due |= is_due;
  return is_due && now() >= order.next_try;
}

std::shared_ptr<PostcopyOrders::Run> PostcopyOrders::start(const v1::Vm& domain) {
  auto run = std::make_shared<Run>();
  if (Result<> started = start(domain, run); !started)
    run->result.store(Result<>(fail("was not run: {}", started.error().message)));
  return run;
}

// Only libvirtd knows the UUID: a QEMU can rewrite its command line.
Result<> PostcopyOrders::start(const v1::Vm& domain, const std::shared_ptr<Run>& run) {
  std::optional<Domains::Qemu> qemu = PF_TRY(domains_->qemu_of(domain.name(), domain.pid()));
  if (!qemu || qemu->pid != domain.pid())
    return fail("{} is no domain of libvirt's", domain.name());
  std::vector<std::string> words = command_;
  words.push_back(to_text(PF_TRY(domains_->uuid_of(*qemu))));
  auto errors = std::make_shared<LastWords>(PF_TRY(LastWords::open()));
  auto on_start = [&](pid_t process) {
    run->id = process;
    run->process = Fd(static_cast<int>(::syscall(SYS_pidfd_open, process, 0)));
  };
  PF_TRY(start_command({.words = std::move(words), .errors = &errors->fd(), .on_start = on_start},
                       [run, errors](std::optional<std::string> how) {
                         run->result.store(how ? fail("{}", errors->added_to(*how)) : Result<>());
                       }));
  log::info("asked for postcopy to be ordered", {{"vm", domain.name()}});
  return {};
}

// A command that is late must not order the postcopy of the domain's next move.
void PostcopyOrders::drop_all_but(const std::vector<std::string>& ids, Instant listed) {
  ScopedLock lock(mutex_);
  std::erase_if(orders_, [&](const auto& each) {
    const auto& [id, order] = each;
    if (std::ranges::count(ids, id) > 0 || order.made >= listed) return false;
    if (order.run) end_command(order.run->process, order.run->id);
    return true;
  });
}

}  // namespace pageferry
