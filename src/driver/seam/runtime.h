#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/ids.h"
#include "base/units.h"

namespace pageferry::driver {

// Lets any thread end another thread's sleep. A notification is remembered until a wait has seen
// it.
class Event {
 public:
  virtual ~Event() = default;

  virtual void notify() = 0;
  // Sleeps until it is notified or it is `until`. It may return early.
  virtual void wait(Instant until) = 0;
};

// A lock that is held for microseconds, and never while its holder sleeps. The simulator may run
// other threads whenever one is about to be taken, so take none while holding any other kind.
class Mutex {
 public:
  virtual ~Mutex() = default;

  virtual void lock() = 0;
  // It may fail even if the lock is free.
  virtual bool try_lock() = 0;
  virtual void unlock() = 0;

  // The caller holds the lock, and lets go of it while `work` runs, which may block.
  virtual void release_during(const std::function<void()>& work) {
    unlock();
    work();
    lock();
  }
};

// Threads that clean up after themselves. The destructor waits for all of them.
class Threads {
 public:
  virtual ~Threads() = default;

  virtual void spawn(std::move_only_function<void()> work) = 0;
  // How many have yet to end.
  virtual size_t size() = 0;
  virtual void wait() = 0;
};

// Runs work that waits for memory and never for the link, such as reading zeros. At realtime
// priority that would keep cores from vCPUs for as long as it lasts, so it runs without.
class Background {
 public:
  virtual ~Background() = default;

  // Calls `work` on this thread. It must take no Mutex.
  virtual void run(const std::function<void()>& work) = 0;
  // From its return on, all work has its thread's usual priority, even what is under way.
  virtual void end() = 0;
};

// The clock, threads and waiting. Any thread may use it. A call that lacks a thread, a descriptor
// or memory waits until there is one, so none fails.
class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual Instant now() const = 0;
  // That the calling thread has used. This costs a system call.
  virtual Duration cpu_time() const = 0;
  virtual void sleep(Duration time) = 0;
  // The calling thread may be about to sleep, so it must hold no Mutex. The simulator checks that.
  virtual void check_holds_no_lock() const {}

  virtual std::unique_ptr<Event> make_event() = 0;
  virtual std::unique_ptr<Mutex> make_mutex() = 0;
  virtual std::unique_ptr<Threads> make_threads() = 0;
  virtual std::unique_ptr<Background> make_background() = 0;

  // Names the calling thread, and has it run ahead of ordinary threads where that is allowed. One
  // whose work is urgent also takes the core of one whose work is bulk.
  virtual void make_punctual(const std::string& name, Channel work) = 0;
};

}  // namespace pageferry::driver
