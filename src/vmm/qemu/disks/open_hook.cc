#include "vmm/qemu/disks/open_hook.h"

#include <dlfcn.h>
#include <linux/fcntl.h>  // The C library's header may define open64() itself.
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdarg>
#include <cstdio>
#include <utility>

#include "vmm/qemu/disks/block_layer.h"

namespace pageferry::qemu {
namespace {

thread_local void (*before_opening)(const char* path) = nullptr;

// It asks no file server, since this may be in the pause.
bool is_same_file(int one, int other) {
  auto look = [](int file, struct statx& about) {
    return ::statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &about) ==
           0;
  };
  struct statx first{}, second{};
  if (!look(one, first) || !look(other, second)) return false;
  if (!S_ISREG(first.stx_mode)) {
    return first.stx_rdev_major == second.stx_rdev_major &&
           first.stx_rdev_minor == second.stx_rdev_minor;
  }
  return first.stx_ino == second.stx_ino && first.stx_dev_major == second.stx_dev_major &&
         first.stx_dev_minor == second.stx_dev_minor;
}

}  // namespace

void call_before_opening(void (*call)(const char* path)) { before_opening = call; }

// NOLINTNEXTLINE(cert-dcl50-cpp): it has to be as the C library has it.
extern "C" [[gnu::visibility("default")]] int open64(const char* path, int flags, ...) {
  using Open = int(const char*, int, ...);
  static auto* const next = reinterpret_cast<Open*>(::dlsym(RTLD_NEXT, "open64"));
  va_list rest;
  va_start(rest, flags);
  const unsigned mode = (flags & (O_CREAT | __O_TMPFILE)) != 0 ? va_arg(rest, unsigned) : 0;
  va_end(rest);
  if ((flags & O_ACCMODE) == O_RDWR && before_opening != nullptr) {
    auto* call = std::exchange(before_opening, nullptr);
    call(path);
    before_opening = call;
  }
  const int present = block_layer::descriptor_being_reopened(path);
  const int opened = next(path, flags, mode);
  if (present < 0 || (opened >= 0 && is_same_file(present, opened))) return opened;
  if (opened >= 0) ::close(opened);
  std::array<char, 32> own_path{};
  std::ignore = std::snprintf(own_path.data(), own_path.size(), "/proc/self/fd/%d", present);
  return next(own_path.data(), flags, mode);
}

}  // namespace pageferry::qemu
