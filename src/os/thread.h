#pragma once

#include <sched.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>

#include "base/mutex.h"
#include "base/synchronized.h"
#include "base/units.h"

namespace pageferry {

// Names the calling thread, and makes its timers precise. With `realtime` it also runs ahead of all
// ordinary threads from now on, if the process may do that. Threads that it starts do not.
void make_punctual(const std::string& name, bool realtime);

// While it lives, the thread that made it has no realtime priority. That thread must destroy it.
class Demotion {
 public:
  Demotion();
  Demotion(const Demotion&) = delete;
  ~Demotion();

 private:
  int policy_;
  sched_param priority_{};
};

// The cores that this thread may run on.
unsigned usable_cores();

// For a mutex that is held for a microsecond at a time. It tries for a while before it sleeps,
// because being woken takes some tens of them.
std::unique_lock<std::mutex> lock_eagerly(std::mutex& mutex);

// Threads that clean up after themselves when they end. The destructor waits for all of them.
class ThreadGroup {
 public:
  ~ThreadGroup() { wait(); }

  // `work` is destroyed on its thread, before that counts as ended.
  void spawn(std::move_only_function<void()> work);
  size_t size();
  void wait();

 private:
  CheckedMutex mutex_;
  std::condition_variable ended_;
  size_t running_ PF_GUARDED_BY(mutex_) = 0;
};

}  // namespace pageferry
