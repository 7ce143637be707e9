#pragma once

#include <pthread.h>
#include <sched.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>

#include "base/mutex.h"
#include "base/synchronized.h"
#include "base/units.h"

namespace pageferry {

// A thread runs ahead of those of the earlier kinds. The values are priorities of SCHED_FIFO.
enum class Precedence : uint8_t { kOrdinary = 0, kRealtime = 5, kServesFaults = 6 };

// Names the calling thread, and makes its timers precise. It has that precedence from now on, if
// the process may give it. Threads that it starts do not.
void make_punctual(const std::string& name, Precedence precedence);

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
// All of the host's.
unsigned online_cores();

// A mutex that is held for a microsecond at a time. lock() tries for a while before it sleeps,
// because being woken takes some tens of them. Its holder then runs at that thread's priority, so
// an ordinary thread that has lost its core does not hold up one that serves faults.
class EagerMutex {
 public:
  EagerMutex();
  EagerMutex(const EagerMutex&) = delete;
  ~EagerMutex() { ::pthread_mutex_destroy(&mutex_); }

  void lock();
  bool try_lock() { return ::pthread_mutex_trylock(&mutex_) == 0; }
  void unlock() { ::pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_{};
};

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
