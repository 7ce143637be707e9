#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>

#include "os/wait.h"

namespace pageferry::link {

// Ties the calling thread to one of its cores, counting from the last.
void take_core(uint32_t from_last);

// A mutex that is held for far less time than it takes to sleep and be woken. Nobody sleeps for
// it, since a sleeper would lose it to those that spin. A waiter yields its core after a while.
class SpinningMutex {
 public:
  void lock();
  void unlock() { is_held_.store(false, std::memory_order_release); }

 private:
  bool try_lock();

  std::atomic<bool> is_held_ = false;
};

// Lets one thread have jobs done by another, which owns the data and so needs no lock.
class Mailbox {
 public:
  // Returns once the job is done.
  void call(std::function<void()> job);

  // For the owner: fd() is readable while a job waits, and serve() does it, if there is one.
  int fd() const { return bell_.fd(); }
  void serve();

 private:
  EventFd bell_;
  std::atomic<std::function<void()>*> job_ = nullptr;
};

}  // namespace pageferry::link
