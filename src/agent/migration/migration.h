#pragma once

#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "agent/host/host.h"
#include "agent/migration/farewells.h"
#include "agent/migration/ledger_file.h"
#include "agent/migration/shared_core.h"
#include "agent/observing/observer.h"
#include "agent/observing/status.h"
#include "daemon/log.h"
#include "os/cpu_latency_request.h"

namespace pageferry {

// One side of a migration that is under way on this host. Any thread may use it.
class Migration {
 public:
  virtual ~Migration() = default;

  // Carries the migration to its end on the calling thread, or until stop().
  virtual void run() = 0;
  virtual void stop() = 0;
  // Makes it look whether its VMM is still there.
  virtual void nudge() = 0;

  virtual Record record() = 0;
  virtual v1::Migration status() = 0;
  virtual v1::Recording recording() = 0;
  virtual Result<> cancel() = 0;
  virtual Result<> abandon() = 0;
  virtual Result<> switch_over() = 0;
  virtual Result<> take_over() = 0;
};

// What the two sides have in common: a core, and a thread that does its tasks.
template <typename Core>
class Driver : public Migration {
 public:
  void stop() override { core_.stop(); }
  void nudge() override { core_.task_event()->ring(); }

  Record record() override { return core_.lock()->summary(now()).record; }
  v1::Migration status() override { return write_status(false); }
  v1::Recording recording() override { return observer_.recording(); }
  Result<> abandon() override { return core_.lock()->abandon(now()); }

 protected:
  // The core is made from the ledger and `args`, and is guarded by `mutex` or else one of our own.
  template <typename... Args>
  Driver(Host& host, std::unique_ptr<LedgerFile> file, std::string vm_name, Vm vm,
         std::mutex* mutex, Args&&... args)
      : host_(host),
        file_(std::move(file)),
        vm_name_(std::move(vm_name)),
        vm_(std::move(vm)),
        core_(mutex != nullptr ? *mutex : own_mutex_, file_->ledger(), std::forward<Args>(args)...,
              now()),
        observer_(host, file_->layout(),
                  [this](Observation& into) { core_.lock()->observe(into, now()); }),
        status_writer_(vm_name_, file_->ledger(), host.tls.has_value()) {}

  // Does the task and hands in its result, or returns early if await() says so.
  virtual void perform(Task task) = 0;

  void do_tasks() {
    make_punctual("tasks", host_.realtime());
    log_status("migration under way", status());
    std::jthread observing(&Observer::run, &observer_);
    while (!await(Task::kNone, [&] { return core_.lock()->is_finished(); }) && !core_.stopped()) {
      perform(look().first);
    }
    if (core_.lock()->is_finished()) file_->ledger().mark_spent();
    core_.stop();
    cpu_latency_.reset();
    observer_.stop();
  }

  // Waits for `done()`, asking at least every `interval`. Returns false if `task` has been
  // overtaken by events.
  bool await(Task task, auto done, Duration interval = 1h) {
    for (;;) {
      keep_cores_awake();
      auto [wanted, deadline] = look();
      if (wanted != task || core_.stopped()) return false;
      if (done()) return true;
      core_.task_event()->wait(std::min(deadline, now() + interval));
    }
  }

  // Calls `command(callback)`, and waits for the VMM's answer in the same way. It also gives
  // up at the deadline, and when the VMM has gone.
  template <typename T = void>
  std::optional<Result<T>> ask_vmm(Task task, auto command, Instant deadline = kNever) {
    auto answer = std::make_shared<std::promise<Result<T>>>();
    std::future<Result<T>> future = answer->get_future();
    command([answer, bell = core_.task_event()](Result<T> result) {
      answer->set_value(std::move(result));
      bell->ring();
    });
    if (task == Task::kPrepare) vmm_preparing_since_ = now();
    if (task == Task::kScan) vmm_collecting_since_ = now();
    auto answered = [&] { return future.wait_for(0s) == std::future_status::ready; };
    auto is_over = [&] { return answered() || !vm_->alive() || now() >= deadline; };
    bool ready = await(task, is_over, deadline == kNever ? 1h : deadline - now()) && answered();
    vmm_preparing_since_ = vmm_collecting_since_ = kNever;
    if (!ready) return {};
    return future.get();
  }

  // Writes the migration into the host's history. The ledger is the truth, so a disk that fails
  // stops nothing.
  void remember(bool ended) {
    v1::Migration status = write_status(ended);
    // A restarted agent knows less of an ending than the one that saw it.
    std::optional<v1::Migration> known = host_.history->find(status.id());
    // An attempt that the source never chose must not erase the word that the VM has arrived.
    if (known && known->outcome() == v1::OUTCOME_COMPLETED) return;
    bool is_known = known && known->berth() == status.berth() &&
                    known->phase() == v1::PHASE_ENDED && known->outcome() == status.outcome();
    if (is_known) return;
    if (ended) host_.metrics.count_ending(status);
    if (ended) Farewells::note_if_owed(record(), status);
    if (ended) observer_.flush();
    if (Result<> saved = host_.history->save(status); !saved) {
      log::warn("cannot save a migration", {{"id", status.id()}, {"error", saved.error().message}});
      host_.metrics.count_disk_error();
    }
    if (ended) log_status("migration ended", status);
  }

  Host& host_;
  const std::unique_ptr<LedgerFile> file_;
  const std::string vm_name_;
  Vm vm_;  // Only the task thread changes it.
  std::mutex own_mutex_;
  SharedCore<Core> core_;
  Observer observer_;

 private:
  std::pair<Task, Instant> look() {
    auto core = core_.lock();
    if (vm_ && !vm_->alive() && !core_.stopped()) core->handle_vmm_gone(now());
    Instant deadline = core->handle_time(now());
    return {core->next_task(), deadline};
  }

  // Without the permission, faults are only slower. `pageferry check` says so.
  void keep_cores_awake() {
    if (!host_.realtime()) return;
    if (!core_.lock()->expects_faults()) return cpu_latency_.reset();
    if (!cpu_latency_) cpu_latency_ = CpuLatencyRequest::begin(host_.config.threads.wake_latency);
  }

  v1::Migration write_status(bool ended) {
    std::scoped_lock lock(status_mutex_);
    Summary summary = core_.lock()->summary(now());
    summary.wound_up |= ended;
    // To the core, preparing or scanning is one task, of which the VMM's part is only a step.
    Instant late = now() - host_.settings().notable_wait();
    if (vmm_collecting_since_.load() < late) {
      summary.waiting_for = "the VMM here to hand in its dirty log";
    } else if (vmm_preparing_since_.load() < late && summary.waiting_for.empty()) {
      summary.waiting_for = "the VMM here to prepare";
    }
    return status_writer_.write(summary, now());
  }

  std::optional<Result<CpuLatencyRequest>> cpu_latency_;
  std::atomic<Instant> vmm_preparing_since_ = kNever;
  std::atomic<Instant> vmm_collecting_since_ = kNever;
  std::mutex status_mutex_;
  StatusWriter status_writer_;
};

}  // namespace pageferry
