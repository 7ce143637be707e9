#pragma once

#include <cstddef>
#include <memory>
#include <span>

namespace pageferry {

// Contiguous bytes, first in and first out. It allocates only when it outgrows its memory, and
// wipes memory before freeing it, because a guest's data passes through.
class ByteQueue {
 public:
  ByteQueue() = default;
  ByteQueue(const ByteQueue&) = delete;
  ByteQueue& operator=(const ByteQueue&) = delete;
  ~ByteQueue() { wipe(); }

  size_t size() const { return end_ - begin_; }
  bool empty() const { return begin_ == end_; }
  std::span<const std::byte> bytes() const { return {memory_.get() + begin_, size()}; }

  void append(std::span<const std::byte> bytes);

  // Returns room for `count` bytes at the back. commit() appends the first bytes of that room.
  std::span<std::byte> reserve(size_t count);
  void commit(size_t count);
  // Has the pages for so many more bytes now.
  void touch(size_t count);

  // Removes bytes from the front. take() copies out as many as fit, and returns their number.
  void drop(size_t count);
  size_t take(std::span<std::byte> into);

 private:
  void wipe();

  std::unique_ptr<std::byte[]> memory_;
  size_t capacity_ = 0;
  size_t written_ = 0;  // No byte beyond this has been, so wiping it would only take memory.
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace pageferry
