#include "vmm/qemu/open_hook.h"

#include <dlfcn.h>
#include <linux/fcntl.h>  // The C library's header may define open64() itself.

#include <cstdarg>
#include <utility>

namespace pageferry::qemu {
namespace {

thread_local void (*before_opening)(const char* path) = nullptr;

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
  return next(path, flags, mode);
}

}  // namespace pageferry::qemu
