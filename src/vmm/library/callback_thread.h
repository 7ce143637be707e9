#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>

#include "base/mutex.h"
#include "os/library_thread.h"
#include "vmm/library/shortage.h"

namespace pageferry::vmm {

// Runs jobs one at a time, in order.
class CallbackThread {
 public:
  using Job = std::move_only_function<void()>;

  CallbackThread();
  ~CallbackThread();  // Stops, and waits for the job that is under way.

  // Waits for memory rather than lose the job.
  void post(auto job) {
    retry_if_short([&] {
      ScopedLock lock(mutex_);
      jobs_.emplace_back(std::move(job));
    });
    changed_.notify_one();
  }

  // No further job starts.
  void stop();

 private:
  void run();

  CheckedMutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_ PF_GUARDED_BY(mutex_);
  bool stopped_ PF_GUARDED_BY(mutex_) = false;
  std::thread thread_;
};

}  // namespace pageferry::vmm
