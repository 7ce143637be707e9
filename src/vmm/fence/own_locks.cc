#include "vmm/fence/own_locks.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <tuple>
#include <vector>

#include "base/synchronized.h"

namespace pageferry::fence {
namespace {

using Identity = std::tuple<uint32_t, uint32_t, uint64_t>;

// It does not ask the storage, since that of another file may hang.
std::optional<Identity> identity_of(int file) {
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

using Descriptors = std::multimap<Identity, int>;

std::optional<Descriptors> list_descriptors() {
  Descriptors found;
  std::error_code error;
  for (std::filesystem::directory_iterator it("/proc/self/fd", error), end; it != end;
       it.increment(error)) {
    const auto file = static_cast<int>(std::strtol(it->path().filename().c_str(), nullptr, 10));
    if (const std::optional<Identity> identity = identity_of(file)) found.emplace(*identity, file);
  }
  if (error) return {};
  return found;
}

// The process's descriptors as they were last listed. It is only a guess at where to look, without
// which each of a VM's disks would cost a look at all of them.
Synchronized<Descriptors>& last_listing() {
  static auto* const listing = new Synchronized<Descriptors>;
  return *listing;
}

std::vector<int> descriptors_of(const Descriptors& all, const Identity& identity) {
  std::vector<int> found;
  for (auto [at, end] = all.equal_range(identity); at != end; ++at) found.push_back(at->second);
  return found;
}

}  // namespace

void note_own_descriptors() {
  if (std::optional<Descriptors> all = list_descriptors()) last_listing().store(*std::move(all));
}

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
  auto holds_it = [&](int other) {
    return identity_of(other) == identity && is_free_for(other, byte, F_OFD_GETLK);
  };
  auto guess = [&](const Descriptors& all) { return descriptors_of(all, *identity); };
  if (std::ranges::any_of(last_listing().with(guess), holds_it)) return true;
  std::optional<Descriptors> all = list_descriptors();
  if (!all) return {};
  const std::vector<int> candidates = guess(*all);
  last_listing().store(*std::move(all));
  return std::ranges::any_of(candidates, holds_it);
}

}  // namespace pageferry::fence
