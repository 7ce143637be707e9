#pragma once

#include <sys/types.h>

#include <string>

#include "os/fd.h"

namespace pageferry {

Result<Fd> duplicate(int fd);

// Has the kernel make room for the descriptors that this process may ever open, up to a bound that
// costs 130 KiB. Call it before the process starts a thread. From then on, whoever opens a
// descriptor that does not fit the table waits for an RCU grace period, which takes 10 to 40 ms.
// The limit on open files stays as it is.
void grow_descriptor_table();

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
