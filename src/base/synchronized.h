#pragma once

#include <mutex>
#include <utility>

namespace pageferry {

// A value that any thread may use.
template <typename T>
class Synchronized {
 public:
  Synchronized(T value = {}) : value_(std::move(value)) {}

  T load() const {
    std::scoped_lock lock(mutex_);
    return value_;
  }
  void store(T value) {
    std::scoped_lock lock(mutex_);
    std::swap(value_, value);
  }
  // Returns `use(value)`, during which no other thread has the value.
  auto with(auto use) {
    std::scoped_lock lock(mutex_);
    return use(value_);
  }

 private:
  mutable std::mutex mutex_;
  T value_;
};

}  // namespace pageferry
