#include "os/descriptor.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

namespace pageferry {

Result<Fd> duplicate(int fd) {
  Fd copy(::fcntl(fd, F_DUPFD_CLOEXEC, 0));
  if (!copy) return fail_errno("copying descriptor {}", fd);
  return copy;
}

// QEMU raises its own limit only after it has started a thread.
void grow_descriptor_table() {
  constexpr rlim_t kMost = 16384;
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &raised);
  const int highest = static_cast<int>(std::min(kMost, limit.rlim_max)) - 1;
  Fd any(::open("/", O_PATH | O_CLOEXEC));
  Fd last(::fcntl(any.get(), F_DUPFD_CLOEXEC, highest));
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

std::string kernel_name(const Fd& fd) {
  std::error_code unknown;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd.get()), unknown);
}

Result<FileId> FileId::of(const Fd& fd) {
  struct stat file{};
  if (::fstat(fd.get(), &file) != 0) return fail_errno("identifying a file");
  return FileId{file.st_dev, file.st_ino};
}

}  // namespace pageferry
