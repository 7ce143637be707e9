#include "os/descriptor.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

namespace pageferry {

Result<Fd> duplicate(int fd) {
  Fd copy(::fcntl(fd, F_DUPFD_CLOEXEC, 0));
  if (!copy) return fail_errno("copying descriptor {}", fd);
  return copy;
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
