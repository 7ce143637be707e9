#include "os/process.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <sstream>

#include "base/units.h"
#include "os/fd.h"

namespace pageferry {

uint64_t ticks_since_boot() {
  timespec up{};
  ::clock_gettime(CLOCK_BOOTTIME, &up);
  return (up.tv_sec * 1s + up.tv_nsec * 1ns) / (Duration(1s) / ::sysconf(_SC_CLK_TCK));
}

Result<Birth> birth_of(pid_t process) {
  // In proc_pid_stat(5) the parent is field 4, and the time of birth is field 22.
  constexpr int kFieldsBetween = 22 - 4 - 1;
  std::string path = fmt::format("/proc/{}/stat", process);
  Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 1024> buffer;
  ssize_t bytes = file ? ::read(file.get(), buffer.data(), buffer.size()) : -1;
  if (bytes < 0) return fail_errno("reading {}", path);

  // The process chooses its own name, which may have spaces and brackets.
  std::string line(buffer.data(), bytes), skipped;
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  Birth birth;
  fields >> skipped >> birth.parent;
  for (int i = 0; i < kFieldsBetween; ++i) fields >> skipped;
  if (!(fields >> birth.ticks_since_boot)) return fail("{} is cut short", path);
  return birth;
}

Result<pid_t> writer_of(const std::filesystem::path& file) {
  Fd opened(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!opened && errno == ENOENT) return 0;
  // Only a lock for writing stands in the way of this one.
  struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET};
  if (!opened || ::fcntl(opened.get(), F_GETLK, &lock) != 0) {
    return fail_errno("asking who has locked {}", file.native());
  }
  return lock.l_type == F_WRLCK && lock.l_pid > 0 ? lock.l_pid : 0;
}

}  // namespace pageferry
