#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

#include "base/result.h"

// What the kernel says of other processes. Their ids are those of our own namespace.
namespace pageferry {

// An id is used again once its process has gone, but never with the same time of birth.
struct Birth {
  pid_t parent = 0;
  uint64_t ticks_since_boot = 0;
};
Result<Birth> birth_of(pid_t process);
uint64_t ticks_since_boot();

// The process that holds a POSIX lock for writing on the file, or 0 if we can see none. Only one
// that has the file open for writing can take such a lock, and it ends with that process.
Result<pid_t> writer_of(const std::filesystem::path& file);

}  // namespace pageferry
