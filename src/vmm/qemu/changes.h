#pragma once

#include <condition_variable>
#include <utility>

#include "base/mutex.h"

namespace pageferry::qemu {

// Lets one thread sleep until the machine may have changed. Any thread may note a change, also
// under QEMU's big lock.
class Changes {
 public:
  void note() {
    ScopedLock lock(mutex_);
    has_changed_ = true;
    noted_.notify_one();
  }

  // Returns once note() has been called since this last returned.
  void await() {
    ScopedLock lock(mutex_);
    noted_.wait(lock, [this]() PF_REQUIRES(mutex_) { return std::exchange(has_changed_, false); });
  }

 private:
  CheckedMutex mutex_;
  std::condition_variable noted_;
  bool has_changed_ PF_GUARDED_BY(mutex_) = false;
};

}  // namespace pageferry::qemu
