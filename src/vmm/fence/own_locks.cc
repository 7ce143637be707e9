#include "vmm/fence/own_locks.h"

#include <sys/stat.h>

#include <cstdlib>
#include <filesystem>
#include <tuple>

namespace pageferry::fence {
namespace {

// It does not ask the storage, since that of another file may hang.
std::optional<std::tuple<uint32_t, uint32_t, uint64_t>> identity_of(int file) {
  struct statx about{};
  if (::statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &about) != 0) return {};
  return std::tuple(about.stx_dev_major, about.stx_dev_minor, about.stx_ino);
}

struct flock exclusive(off_t byte) {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
}

bool is_free_for(int file, off_t byte, int command) {
  struct flock other = exclusive(byte);
  return ::fcntl(file, command, &other) == 0 && other.l_type == F_UNLCK;
}

}  // namespace

bool set_lock(const Fd& file, int type, off_t byte) {
  struct flock lock{
      .l_type = static_cast<short>(type), .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
  return ::fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

std::optional<struct flock> find_lock(const Fd& file, off_t byte) {
  struct flock other = exclusive(byte);
  if (::fcntl(file.get(), F_OFD_GETLK, &other) != 0 || other.l_type == F_UNLCK) return {};
  return other;
}

// A lock is never in its holder's way. That is the process, or one of its open files.
std::optional<bool> is_own_lock(const Fd& file, off_t byte) {
  if (is_free_for(file.get(), byte, F_GETLK)) return true;
  const auto identity = identity_of(file.get());
  if (!identity) return {};
  std::error_code error;
  for (std::filesystem::directory_iterator it("/proc/self/fd", error), end; it != end;
       it.increment(error)) {
    const auto other = static_cast<int>(std::strtol(it->path().filename().c_str(), nullptr, 10));
    if (identity_of(other) == identity && is_free_for(other, byte, F_OFD_GETLK)) return true;
  }
  return error ? std::nullopt : std::optional(false);
}

}  // namespace pageferry::fence
