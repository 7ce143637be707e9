#pragma once

#include <vector>

#include "os/descriptor.h"

namespace pageferry::libvirt {

// A memory backend's file. The descriptor and the mapping are QEMU's, and go if it is unplugged.
struct BackendFile {
  int descriptor = -1;
  FileId id;
  uintptr_t address = 0;
  off_t bytes = 0;

  bool operator==(const BackendFile&) const = default;
};

// Those that QEMU, which is this process, has made on a tmpfs and shares. It takes no lock of
// QEMU's.
std::vector<BackendFile> find_backends_on_tmpfs();

}  // namespace pageferry::libvirt
