#include "agent/host/resources/system_runtime.h"

#include <thread>

#include "os/thread.h"

namespace pageferry {
namespace {

struct SystemEvent final : PollableEvent {
  void notify() override { fd.ring(); }
  void wait_beside(pollfd other, Instant until) override { fd.wait(until, other); }

  EventFd fd;
};

struct SystemMutex final : driver::Mutex {
  void lock() override { mutex.lock(); }
  bool try_lock() override { return mutex.try_lock(); }
  void unlock() override { mutex.unlock(); }

  EagerMutex mutex;
};

struct SystemThreads final : driver::Threads {
  void spawn(std::move_only_function<void()> work) override { group.spawn(std::move(work)); }
  size_t size() override { return group.size(); }
  void wait() override { group.wait(); }

  ThreadGroup group;
};

struct SystemBackground final : driver::Background {
  void run(const std::function<void()>& work) override { background.run(work); }
  void end() override { background.end(); }

  pageferry::Background background;
};

}  // namespace

Duration SystemRuntime::cpu_time() const { return thread_cpu_time(); }

void SystemRuntime::sleep(Duration time) { std::this_thread::sleep_for(time); }

std::unique_ptr<driver::Event> SystemRuntime::make_event() {
  return std::make_unique<SystemEvent>();
}

std::unique_ptr<driver::Mutex> SystemRuntime::make_mutex() {
  return std::make_unique<SystemMutex>();
}

std::unique_ptr<driver::Threads> SystemRuntime::make_threads() {
  return std::make_unique<SystemThreads>();
}

std::unique_ptr<driver::Background> SystemRuntime::make_background() {
  return std::make_unique<SystemBackground>();
}

void SystemRuntime::make_punctual(const std::string& name, Channel work) {
  Precedence wanted = work == Channel::kUrgent ? Precedence::kServesFaults : Precedence::kRealtime;
  pageferry::make_punctual(name, realtime_ ? wanted : Precedence::kOrdinary);
}

const EventFd& SystemRuntime::descriptor_of(const driver::Event& event) {
  return static_cast<const SystemEvent&>(event).fd;
}

}  // namespace pageferry
