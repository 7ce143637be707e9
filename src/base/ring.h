#pragma once

#include <cstddef>
#include <vector>

#include "base/check.h"

namespace pageferry {

// A queue, first in and first out, that allocates only when it is made.
template <typename T>
class Ring {
 public:
  explicit Ring(size_t capacity) : capacity_(capacity) { slots_.reserve(capacity); }
  Ring(Ring&&) = default;
  Ring& operator=(Ring&&) = default;

  bool empty() const { return size_ == 0; }
  bool full() const { return size_ == capacity_; }
  size_t size() const { return size_; }

  // Counts from the front.
  const T& operator[](size_t place) const {
    PF_CHECK(place < size_);
    return slots_[(first_ + place) % capacity_];
  }
  const T& front() const { return (*this)[0]; }

  // There has to be room.
  void push(const T& value) {
    PF_CHECK(!full());
    size_t slot = (first_ + size_++) % capacity_;
    if (slot == slots_.size()) return slots_.push_back(value);
    slots_[slot] = value;
  }

  T pop() {
    T value = front();
    // A queue that often runs empty stays in its first slots, which are in the cache.
    first_ = --size_ == 0 ? 0 : (first_ + 1) % capacity_;
    return value;
  }

 private:
  size_t capacity_;
  std::vector<T> slots_;  // Those that have been used.
  size_t first_ = 0;
  size_t size_ = 0;
};

}  // namespace pageferry
