#pragma once

#include <cerrno>
#include <system_error>
#include <utility>

#include "base/result.h"

namespace pageferry {

// Owns a file descriptor, and closes it.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(other.release()) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd();

  int get() const { return fd_; }
  int release() { return std::exchange(fd_, -1); }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// The error of the system call that has just failed: "<step>: <what errno means>".
template <typename... Args>
std::unexpected<Error> fail_errno(fmt::format_string<Args...> step, Args&&... args) {
  std::error_code code(errno, std::generic_category());
  return fail("{}: {}{}", fmt::format(step, std::forward<Args>(args)...), code.message(),
              code.value() == EMFILE ? "; raise RLIMIT_NOFILE" : "");
}

}  // namespace pageferry
