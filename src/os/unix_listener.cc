#include "os/unix_listener.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <span>

#include "os/impatience.h"

namespace pageferry {
namespace {

using enum Error::Kind;

// The lock file is never removed: two processes could then lock two files of one name.
Result<Fd> lock_beside(const std::string& path) {
  Fd lock(::open((path + ".lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!lock) return fail_errno("opening {}.lock", path);
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return fail_errno("locking {}.lock", path);
  return fail(kRefused, "another agent is already serving {}: stop it, or configure another path",
              path);
}

// Gives the file an ACL for its owner and `users`. A stranger who can connect can fill the backlog.
bool open_only_to(const std::string& path, std::vector<uid_t> users) {
  // Each entry is a tag with its permissions, and an id. See linux/posix_acl_xattr.h.
  constexpr uint32_t kVersion = 2, kNoId = UINT32_MAX, kReadWrite = 6 << 16;
  constexpr uint32_t kOwner = 1, kUser = 2, kGroup = 4, kMask = 0x10, kOthers = 0x20;
  users.push_back(0);  // A VMM may run as root without its capabilities.
  std::ranges::sort(users);
  users.erase(std::ranges::unique(users).begin(), users.end());
  std::vector<uint32_t> list = {kVersion, kOwner | kReadWrite, kNoId};
  for (uid_t user : users) list.insert(list.end(), {kUser | kReadWrite, user});
  list.insert(list.end(), {kGroup, kNoId, kMask | kReadWrite, kNoId, kOthers, kNoId});
  return ::setxattr(path.c_str(), "system.posix_acl_access", list.data(),
                    std::span(list).size_bytes(), 0) == 0;
}

Result<> remove_stale_socket(const std::string& path) {
  if (::unlink(path.c_str()) == 0 || errno == ENOENT) return {};
  return fail_errno("removing the stale socket {}", path);
}

}  // namespace

Result<> UnixListener::check(const std::filesystem::path& path) {
  const std::string& name = path.native();
  constexpr size_t kLongest = sizeof sockaddr_un{}.sun_path - 1;
  if (name.empty() || name.size() > kLongest) {
    return fail(kInvalid, "a socket's path has 1 to {} bytes, and \"{}\" has {}", kLongest, name,
                name.size());
  }
  if (struct stat found{}; ::lstat(name.c_str(), &found) == 0 && !S_ISSOCK(found.st_mode)) {
    return fail(kInvalid, "{} is not a socket: remove it, or configure another path", name);
  }
  std::error_code error;
  std::filesystem::path directory = std::filesystem::absolute(path, error).parent_path();
  while (::faccessat(AT_FDCWD, (directory / ".").c_str(), W_OK, AT_EACCESS) != 0) {
    if (errno != ENOENT || !directory.has_relative_path()) {
      return fail_errno("making {} in {}", name, directory.native());
    }
    directory = directory.parent_path();
  }
  return {};
}

Result<UnixListener> UnixListener::open(const std::filesystem::path& path, int type,
                                        std::vector<uid_t> allowed, Fd inherited) {
  const std::string& name = path.native();
  PF_TRY(check(path));
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(name, address.sun_path);

  std::error_code error;
  if (path.has_parent_path()) std::filesystem::create_directories(path.parent_path(), error);
  if (error) return fail("creating the directory of {}: {}", name, error.message());
  Fd lock = PF_TRY(lock_beside(name));
  Fd socket = std::move(inherited);
  if (!socket || !std::filesystem::is_socket(path, error)) {
    PF_TRY(remove_stale_socket(name));
    socket = Fd(::socket(AF_UNIX, type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    if (!socket ||
        ::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
      return fail_errno("listening on {}", name);
    }
  }

  // On a file system without ACLs, accept() is the only check of a list.
  mode_t mode = allowed.empty() ? 0600 : 0666;
  bool has_acl = !allowed.empty() && open_only_to(name, allowed);
  if ((!has_acl && ::chmod(name.c_str(), mode) != 0) || ::listen(socket.get(), SOMAXCONN) != 0) {
    return fail_errno("listening on {}", name);
  }
  allowed.insert(allowed.end(), {0, ::geteuid()});
  return UnixListener(std::move(lock), std::move(socket), std::move(allowed));
}

Result<Fd> UnixListener::accept() const {
  Fd connection(::accept4(fd(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  if (!connection) {
    if (errno == EAGAIN || errno == EINTR || errno == ECONNABORTED) return Fd();
    return fail_errno("accepting a local connection");
  }
  ucred caller = PF_TRY(caller_of(connection.get()));
  if (std::ranges::find(allowed_, caller.uid) == allowed_.end()) {
    close_promptly(std::move(connection));
    return fail(kRefused, "user {} (process {}) is not among those listed under [local]",
                caller.uid, caller.pid);
  }
  return connection;
}

Result<ucred> caller_of(int connection) {
  ucred caller{};
  socklen_t size = sizeof caller;
  if (::getsockopt(connection, SOL_SOCKET, SO_PEERCRED, &caller, &size) != 0) {
    return fail_errno("asking who is calling");
  }
  return caller;
}

}  // namespace pageferry
