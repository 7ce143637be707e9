#pragma once

#include <source_location>

#include "core/driving.h"
#include "core/handover/summary.h"
#include "sim/vmm.h"

namespace pageferry::sim {

class Host;

// One side of a migration in a simulated agent. It and its kin follow their namesakes in src/agent
// step by step, and yield wherever another thread could come between two steps.
class Migration {
 public:
  Migration(Host& host, Guest& guest, const LedgerFile& file, Vmm* vmm);
  virtual ~Migration() = default;

  const Record& record() const { return ledger_.record(); }
  Guest& guest() const { return guest_; }
  Vmm* vmm() const { return vmm_; }

  virtual Summary summary() = 0;
  virtual Result<> cancel() = 0;
  virtual Result<> abandon() = 0;

 protected:
  Instant now() const;
  // The true time at which our clock reads `local`.
  Instant when(Instant local) const;
  // Sleeps until the bell rings, the socket has news, or our clock reads `until`. Returns false if
  // the peer has been silent for too long.
  Coroutine<bool> wait(Socket& socket, LaneId lane, Instant until, Duration patience);

  void before_call();
  void after_call(Stage stage, Wakeups wakeups, std::source_location where);
  // Threads that are woken again and again, with no work being done, are spinning.
  void note_wait();
  void note_work() { idle_waits_ = 0; }
  void trace(LaneId lane, std::string_view verb, const wire::Frame& frame) const;
  void remember();
  void leave();

  Host& host_;
  World& world_;
  Guest& guest_;
  const LedgerFile file_;
  Ledger ledger_;
  Vmm* vmm_;

  LaneSet asleep_;
  std::array<Bell, LaneId::kCount> bells_;
  Bell task_event_;
  std::optional<Threads> threads_;

 private:
  Stage traced_ = Stage::kPreparing;
  unsigned idle_waits_ = 0;
};

// What the two sides have in common: a core, and a thread that does its tasks.
template <typename Core>
class Driver : public Migration {
 public:
  Summary summary() override { return core()->summary(now()); }
  Result<> cancel() override { return core()->cancel(now()); }
  Result<> abandon() override { return core()->abandon(now()); }

 protected:
  // One turn at the core's lock. It must not last across a co_await.
  struct Access {
    ~Access() { driver.after_call(driver.core_.stage(), driver.core_.poll_wakeups(), where); }
    Core* operator->() const { return &driver.core_; }

    Driver& driver;
    std::source_location where;
  };

  template <typename... Args>
  Driver(Host& host, Guest& guest, const LedgerFile& file, Vmm* vmm, Args&&... args)
      : Migration(host, guest, file, vmm), core_(ledger_, std::forward<Args>(args)..., now()) {
    threads_->spawn(do_tasks());
  }

  Access core(std::optional<LaneId> awake = {},
              std::source_location where = std::source_location::current()) {
    if (awake) asleep_.remove(*awake);
    before_call();
    return {*this, where};
  }

  auto poll_lane(LaneId lane, std::source_location where = std::source_location::current()) {
    Access access = core(lane, where);
    auto step = access->poll_lane(lane, now());
    if (std::holds_alternative<Wait>(step)) asleep_.add(lane);
    return step;
  }

  virtual Coroutine<> perform(Task task) = 0;

  // Waits for `done()`. Returns false if `task` has been overtaken by events.
  Coroutine<bool> await(Task task, std::function<bool()> done) {
    for (;;) {
      auto [wanted, deadline] = look();
      if (wanted != task) co_return false;
      if (done()) co_return true;
      note_wait();
      co_await threads_->wait(task_event_, when(deadline));
    }
  }

  // Gives the VMM a command, and waits for its answer in the same way.
  Coroutine<std::optional<Result<>>> ask_vmm(Task task) {
    auto answer = std::make_shared<std::optional<Result<>>>();
    Vmm::Done done = [answer, bell = task_event_](Result<> result) {
      *answer = std::move(result);
      bell.ring();
    };
    if (task == Task::kPrepare) vmm_->begin(file_, done);
    if (task == Task::kPause) vmm_->pause(done);
    if (task == Task::kLoad) vmm_->load(done);
    if (task == Task::kResume) vmm_->resume(done);
    std::function<bool()> answered = [&answer] { return answer->has_value(); };
    bool wanted = co_await await(task, answered);
    co_await threads_->yield();
    co_return wanted ? *answer : std::nullopt;
  }

 private:
  Coroutine<> do_tasks() {
    std::function<bool()> finished = [this] { return core()->is_finished(); };
    for (;;) {
      bool done = co_await await(Task::kNone, finished);
      if (done) break;
      co_await threads_->yield();
      Task task = look().first;
      co_await threads_->yield();
      co_await perform(task);
      co_await threads_->yield();
    }
    leave();
  }

  std::pair<Task, Instant> look() {
    Access access = core();
    if (vmm_ != nullptr && !vmm_->alive()) access->handle_vmm_gone(now());
    Instant deadline = access->handle_time(now());
    return {access->next_task(), deadline};
  }

  Core core_;
};

}  // namespace pageferry::sim
