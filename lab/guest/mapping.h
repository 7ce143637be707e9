#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <memory>

#include "os/fd.h"

namespace pageferry::guest {

struct Unmap {
  size_t bytes = 0;
  void operator()(std::byte* address) const { munmap(address, bytes); }
};

// Owns a readable and writable mapping.
using Mapping = std::unique_ptr<std::byte, Unmap>;

inline Result<Mapping> map_shared(const Fd& file, size_t bytes, int flags) {
  void* address = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | flags, file.get(), 0);
  if (address == MAP_FAILED) return fail_errno("mapping {} bytes", bytes);
  return Mapping(static_cast<std::byte*>(address), Unmap{bytes});
}

}  // namespace pageferry::guest
