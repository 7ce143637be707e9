#pragma once

#include <sys/types.h>

#include <string>

#include "os/fd.h"

namespace pageferry {

Result<Fd> duplicate(int fd);

// What the kernel calls an open file: its path, or a tag such as "anon_inode:[eventfd]". It is
// empty if unknown. Asking never calls into the file's own file system, so it cannot be stalled.
std::string kernel_name(const Fd& fd);

// Equal for two descriptors of one file, for as long as either is open.
struct FileId {
  dev_t device = 0;
  ino_t inode = 0;

  static Result<FileId> of(const Fd& fd);
  bool operator==(const FileId&) const = default;
};

}  // namespace pageferry
