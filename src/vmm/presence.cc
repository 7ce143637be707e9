#include "vmm/presence.h"

#include <fcntl.h>

#include <algorithm>
#include <fstream>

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

PresenceId holder_of(off_t byte) { return static_cast<PresenceId>(byte); }

fs::path whole_path(const fs::path& socket) {
  std::error_code error;
  fs::path whole = fs::absolute(socket, error);
  fs::path real = fs::weakly_canonical(whole, error);
  return error ? whole : real;
}

Result<std::vector<Directory>> open_directories(const fs::path& socket, bool must_exist) {
  const fs::path whole = whole_path(socket);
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

// Its type is F_UNLCK if there is none.
Result<struct flock> find_lock(const Fd& directory, off_t begin, off_t end) {
  if (begin >= end) return {{.l_type = F_UNLCK}};
  struct flock lock{
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = begin, .l_len = end - begin};
  if (::fcntl(directory.get(), F_OFD_GETLK, &lock) != 0) return fail_errno("looking for VMMs");
  return lock;
}

Result<> another_lock() { return fail(Error::Kind::kRefused, "a VMM lives that is not attached"); }

Result<> check_unlocked(const Directory& directory, off_t begin, off_t end) {
  const off_t first = directory.first_byte;
  struct flock lock = PF_TRY(find_lock(directory.fd, first + begin, first + end));
  return lock.l_type == F_UNLCK ? Result<>() : another_lock();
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

// Each VMM has one lock there, so it is no use to look at more than are attached.
Result<> check_none_below(const fs::path& directory, const std::vector<PresenceId>& attached) {
  Fd fd(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!fd) return fail_errno("opening {}", directory.native());
  std::vector<std::pair<off_t, off_t>> gaps = {{0, kIds << 30}};
  for (size_t known = 0; !gaps.empty();) {
    auto [begin, end] = gaps.back();
    gaps.pop_back();
    struct flock lock = PF_TRY(find_lock(fd, begin, end));
    if (lock.l_type == F_UNLCK) continue;
    bool is_known = lock.l_len == 1 && std::ranges::count(attached, holder_of(lock.l_start)) > 0;
    if (!is_known || ++known > attached.size()) return another_lock();
    gaps.insert(gaps.end(), {{begin, lock.l_start}, {lock.l_start + 1, end}});
  }
  return {};
}

bool may_be_of_another(ShownLock lock, const fs::path& socket,
                       const std::vector<PresenceId>& attached) {
  const fs::path whole = whole_path(socket);
  for (fs::path path = whole; path.has_relative_path();) {
    path = path.parent_path();
    if (first_byte_for(whole.lexically_relative(path)) == lock.byte - holder_of(lock.byte) &&
        may_be_of_another_below(lock, path, attached)) {
      return true;
    }
  }
  return false;
}

// On an overlay, stat() may give another number than /proc does.
bool may_be_of_another_below(ShownLock lock, const fs::path& directory,
                             const std::vector<PresenceId>& attached) {
  if (std::ranges::count(attached, holder_of(lock.byte)) > 0) return false;
  Fd fd(::open(directory.c_str(), O_PATH | O_CLOEXEC));
  std::ifstream info(fmt::format("/proc/self/fdinfo/{}", fd.get()));
  for (std::string word; info >> word;) {
    if (uint64_t inode = 0; word == "ino:" && info >> inode) return inode == lock.inode;
  }
  return true;
}

}  // namespace pageferry::vmm
