#include "vmm/presence.h"

#include <fcntl.h>

#include <algorithm>

namespace pageferry::vmm {
namespace {

namespace fs = std::filesystem;

constexpr off_t kIds = off_t{1} << 32;

struct Directory {
  Fd fd;
  off_t first_byte;  // Of the range of kIds bytes that stands for this socket.
};

// A hash (FNV-1a) of the rest of the path keeps the agents of one machine apart. It is the same in
// a container that has the directory mounted somewhere else.
off_t first_byte_for(const fs::path& rest) {
  uint32_t hash = 2166136261;
  for (unsigned char letter : rest.native()) hash = (hash ^ letter) * 16777619;
  return (hash >> 2) * kIds;
}

Result<std::vector<Directory>> open_directories(const fs::path& socket, bool must_exist) {
  std::error_code error;
  fs::path whole = fs::absolute(socket, error);
  if (fs::path real = fs::weakly_canonical(whole, error); !error) whole = real;

  std::vector<Directory> directories;
  for (fs::path path = whole; path.has_relative_path();) {
    path = path.parent_path();
    Fd fd(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (fd) {
      directories.push_back({std::move(fd), first_byte_for(whole.lexically_relative(path))});
    } else if (errno != EACCES && (errno != ENOENT || must_exist)) {
      return fail_errno("opening {}", path.native());
    }
  }
  if (directories.empty()) return fail("no directory of {} can be read", socket.native());
  return directories;
}

Result<> check_unlocked(const Directory& directory, off_t begin, off_t end) {
  if (begin >= end) return {};
  struct flock lock{.l_type = F_WRLCK,
                    .l_whence = SEEK_SET,
                    .l_start = directory.first_byte + begin,
                    .l_len = end - begin};
  if (::fcntl(directory.fd.get(), F_OFD_GETLK, &lock) != 0) return fail_errno("looking for VMMs");
  if (lock.l_type != F_UNLCK) return fail("a VMM lives that is not attached");
  return {};
}

Result<> check_directories(const std::vector<Directory>& directories,
                           std::vector<PresenceId> attached) {
  std::ranges::sort(attached);
  for (const Directory& directory : directories) {
    off_t gap = 0;
    for (off_t id : attached) PF_TRY(check_unlocked(directory, std::exchange(gap, id + 1), id));
    PF_TRY(check_unlocked(directory, gap, kIds));
  }
  return {};
}

bool may_be_locked(const Result<std::vector<Directory>>& directories, PresenceId id) {
  return !directories || std::ranges::any_of(*directories, [&](const Directory& directory) {
    return !check_unlocked(directory, id, off_t{id} + 1);
  });
}

}  // namespace

// The locks belong to the open file, so the VMM does not lose them when it closes another
// descriptor of the directory, or forks to become a daemon.
Result<std::vector<Fd>> declare_presence(const fs::path& socket, PresenceId id) {
  std::vector<Fd> held;
  for (Directory& directory : PF_TRY(open_directories(socket, /*must_exist=*/false))) {
    struct flock lock{
        .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = directory.first_byte + id, .l_len = 1};
    if (::fcntl(directory.fd.get(), F_OFD_SETLK, &lock) != 0) {
      return fail_errno("locking a directory of {}", socket.native());
    }
    held.push_back(std::move(directory.fd));
  }
  return held;
}

bool may_be_present(const fs::path& socket, PresenceId id) {
  return may_be_locked(open_directories(socket, /*must_exist=*/true), id);
}

bool may_be_left_at(const fs::path& socket, PresenceId id) {
  return may_be_locked(open_directories(socket, /*must_exist=*/false), id);
}

Result<> check_all_attached(const fs::path& socket, std::vector<PresenceId> attached) {
  return check_directories(PF_TRY(open_directories(socket, /*must_exist=*/true)),
                           std::move(attached));
}

Result<> check_none_left_at(const fs::path& socket, std::vector<PresenceId> attached) {
  return check_directories(PF_TRY(open_directories(socket, /*must_exist=*/false)),
                           std::move(attached));
}

}  // namespace pageferry::vmm
