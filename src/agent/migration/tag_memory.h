#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <span>

namespace pageferry {

// Zeros for a TagStore, which take memory only as they are written. There are none if the host has
// no room for so many.
class TagMemory {
 public:
  explicit TagMemory(size_t bytes) {
    void* memory = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) return;
    ::madvise(memory, bytes, MADV_HUGEPAGE);
    bytes_ = {static_cast<std::byte*>(memory), bytes};
  }
  TagMemory(const TagMemory&) = delete;
  ~TagMemory() {
    if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
  }

  std::span<std::byte> bytes() const { return bytes_; }

 private:
  std::span<std::byte> bytes_;
};

}  // namespace pageferry
