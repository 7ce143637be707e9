#pragma once

#include <utility>

#include "base/mutex.h"

namespace pageferry {

// A value that any thread may use.
template <typename T>
class Synchronized {
 public:
  Synchronized(T value = {}) : value_(std::move(value)) {}

  T load() const {
    ScopedLock lock(mutex_);
    return value_;
  }
  void store(T value) {
    ScopedLock lock(mutex_);
    std::swap(value_, value);
  }
  // Returns `use(value)`, during which no other thread has the value.
  auto with(auto use) {
    ScopedLock lock(mutex_);
    return use(value_);
  }

 private:
  mutable CheckedMutex mutex_;
  T value_ PF_GUARDED_BY(mutex_);
};

}  // namespace pageferry
