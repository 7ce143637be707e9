#include "os/thread.h"

#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <thread>
#include <utility>

#include "base/check.h"

namespace pageferry {

void make_punctual(const std::string& name, Precedence precedence) {
  ::pthread_setname_np(::pthread_self(), name.substr(0, 15).c_str());
  ::prctl(PR_SET_TIMERSLACK, 1);
  sched_param priority{.sched_priority = std::to_underlying(precedence)};
  if (precedence != Precedence::kOrdinary)
    ::sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &priority);
}

Demotion::Demotion() : policy_(::sched_getscheduler(0)) {
  ::sched_getparam(0, &priority_);
  sched_param none{};
  ::sched_setscheduler(0, SCHED_OTHER | (policy_ & SCHED_RESET_ON_FORK), &none);
}

Demotion::~Demotion() { ::sched_setscheduler(0, policy_, &priority_); }

unsigned usable_cores() {
  cpu_set_t cores;
  return ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

unsigned online_cores() { return std::max(::sysconf(_SC_NPROCESSORS_ONLN), 1L); }

EagerMutex::EagerMutex() {
  pthread_mutexattr_t attributes;
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  PF_CHECK(::pthread_mutex_init(&mutex_, &attributes) == 0);
  ::pthread_mutexattr_destroy(&attributes);
}

void EagerMutex::lock() {
  for (int tries = 0; tries < 100; ++tries) {
    if (try_lock()) return;
    for (int i = 0; i < 8; ++i) __builtin_ia32_pause();
  }
  PF_CHECK(::pthread_mutex_lock(&mutex_) == 0);
}

void ThreadGroup::spawn(std::move_only_function<void()> work) {
  {
    ScopedLock lock(mutex_);
    ++running_;
  }
  // The lock is free meanwhile, because this may have to wait for another thread to end.
  std::thread([this, work = std::move(work)]() mutable {
    std::exchange(work, nullptr)();
    ScopedLock lock(mutex_);
    --running_;
    ended_.notify_all();
  }).detach();
}

size_t ThreadGroup::size() {
  ScopedLock lock(mutex_);
  return running_;
}

void ThreadGroup::wait() {
  ScopedLock lock(mutex_);
  ended_.wait(lock, [&]() PF_REQUIRES(mutex_) { return running_ == 0; });
}

}  // namespace pageferry
