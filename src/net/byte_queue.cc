#include "net/byte_queue.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/check.h"
#include "base/layout.h"

namespace pageferry {
namespace {

// A buffer grows seldom, and stays small enough for the cache.
constexpr size_t kGrain = 32 * kKiB;

}  // namespace

void ByteQueue::append(std::span<const std::byte> bytes) {
  if (bytes.empty()) return;
  std::memcpy(reserve(bytes.size()).data(), bytes.data(), bytes.size());
  commit(bytes.size());
}

std::span<std::byte> ByteQueue::reserve(size_t count) {
  if (capacity_ - end_ < count) {
    // Moving to the front must free at least as much as it copies, or a long queue would crawl.
    size_t used = size();
    if (2 * used + count <= capacity_) {
      std::memmove(memory_.get(), memory_.get() + begin_, used);
    } else {
      size_t needed = 2 * used + count;
      size_t capacity = std::min(std::bit_ceil(needed), divide_up(needed, kGrain) * kGrain);
      auto larger = std::make_unique_for_overwrite<std::byte[]>(capacity);
      std::ranges::copy(bytes(), larger.get());
      wipe();
      memory_ = std::move(larger);
      capacity_ = capacity;
      written_ = used;
    }
    begin_ = 0;
    end_ = used;
  }
  return {memory_.get() + end_, count};
}

void ByteQueue::commit(size_t count) {
  end_ += count;
  written_ = std::max(written_, end_);
}

void ByteQueue::touch(size_t count) { std::ranges::fill(reserve(count), std::byte{}); }

void ByteQueue::drop(size_t count) {
  PF_CHECK(count <= size());
  begin_ += count;
  if (empty()) begin_ = end_ = 0;
}

size_t ByteQueue::take(std::span<std::byte> into) {
  size_t count = std::min(size(), into.size());
  if (count > 0) std::memcpy(into.data(), bytes().data(), count);
  drop(count);
  return count;
}

void ByteQueue::wipe() {
  if (memory_) ::explicit_bzero(memory_.get(), written_);
}

}  // namespace pageferry
