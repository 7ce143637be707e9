#include "link/threads.h"

#include <sched.h>

#include <thread>

namespace pageferry::link {

void take_core(uint32_t from_last) {
  cpu_set_t allowed, own;
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  CPU_ZERO(&own);
  for (int core = CPU_SETSIZE - 1; core >= 0; --core) {
    if (CPU_ISSET(core, &allowed) && from_last-- == 0) CPU_SET(core, &own);
  }
  ::sched_setaffinity(0, sizeof own, &own);
}

// Waiters only read, and so do not take the holder's cache line from it.
bool SpinningMutex::try_lock() {
  return !is_held_.load(std::memory_order_relaxed) &&
         !is_held_.exchange(true, std::memory_order_acquire);
}

void SpinningMutex::lock() {
  constexpr Duration kLongestHold = 50us;
  if (try_lock()) return;
  for (Instant began = now(); !try_lock();) {
    if (now() - began > kLongestHold) std::this_thread::yield();
  }
}

void Mailbox::call(std::function<void()> job) {
  job_ = &job;
  bell_.ring();
  job_.wait(&job);
}

void Mailbox::serve() {
  if (job_ == nullptr) return;
  bell_.wait();  // The ring may be a moment behind the job.
  (*job_)();
  job_ = nullptr;
  job_.notify_one();
}

}  // namespace pageferry::link
