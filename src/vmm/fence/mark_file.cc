#include "vmm/fence/mark_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <optional>
#include <thread>

#include "os/wait.h"

namespace pageferry::fence {
namespace {

// Far from the bytes that QEMU and virtlockd lock, and from all data: SMB's locks bar I/O.
constexpr off_t kFirstLockedByte = off_t{1} << 62;
constexpr off_t kTurnsByte = kFirstLockedByte - 2;
constexpr Duration kPatienceForTurn = 10s;
// A VMM that does not go on to run the VM holds the lock for a few round trips.
constexpr Duration kPatienceForLock = 200ms;

struct flock lock_of(int type, off_t byte) {
  return {.l_type = static_cast<short>(type), .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
}

// The first byte of a lock that is in the way of one of ours, if any. One that begins lower than
// ours is that of a VMM which locks whole images. That may be this one, and it keeps others off by
// itself.
std::optional<off_t> find_lock(const Fd& file, off_t byte) {
  struct flock other = lock_of(F_WRLCK, byte);
  if (::fcntl(file.get(), F_OFD_GETLK, &other) != 0 || other.l_type == F_UNLCK) return {};
  return other.l_start;
}

bool set_lock(const Fd& file, int type, off_t byte) {
  struct flock lock = lock_of(type, byte);
  return ::fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

bool is_conflict(int error) { return error == EAGAIN || error == EACCES; }

bool is_writable(const Fd& file) { return (::fcntl(file.get(), F_GETFL) & O_ACCMODE) == O_RDWR; }

}  // namespace

// Storage that cannot be written can still show that a copy is stale.
Result<Fd> MarkFile::open() const {
  // Merely to open a device has udev probe it.
  if (struct stat about{}; ::stat(path_.c_str(), &about) == 0 && !S_ISREG(about.st_mode))
    return fail("{} is not a plain file", path_);
  const int flags = O_CLOEXEC | O_NONBLOCK | (kind_ == Kind::kOwnFile ? O_NOFOLLOW | O_DSYNC : 0);
  Fd file(::open(path_.c_str(), flags | O_RDWR));
  if (!file && errno == ENOENT && kind_ == Kind::kOwnFile) {
    constexpr mode_t kMode = 0660;  // Whatever the umask, for the VMMs of other users.
    file = Fd(::open(path_.c_str(), flags | O_RDWR | O_CREAT, kMode));
    if (!file) return fail_errno("making {}", path_);
    ::fchmod(file.get(), kMode);
  }
  if (!file) file = Fd(::open(path_.c_str(), flags | O_RDONLY));
  if (!file) return fail_errno("opening {}", path_);
  return file;
}

Result<> MarkFile::probe() const {
  MarkFile unlocked(kind_, path_);
  unlocked.file_ = PF_TRY(open());
  PF_TRY(unlocked.read());
  return unlocked.check_is_sound();
}

int64_t MarkFile::file_system() const {
  struct statfs about{};
  return ::statfs(path_.c_str(), &about) == 0 ? about.f_type : 0;
}

Result<MarkFile::Look> MarkFile::look(uint32_t vm) const {
  MarkFile unlocked(kind_, path_);
  unlocked.file_ = PF_TRY(open());
  // Any lock empties an NFS client's cache, and this one is in nobody's way.
  set_lock(unlocked.file_, F_RDLCK, kFirstLockedByte - 1);
  auto is_locked = [&] {
    return find_lock(unlocked.file_, kFirstLockedByte + vm) >= kFirstLockedByte;
  };
  Look found{.is_locked = is_locked()};
  for (Instant deadline = now() + kPatienceForLock; found.is_locked && now() < deadline;) {
    std::this_thread::sleep_for(1ms);
    found.is_locked = is_locked();
  }
  found.mark = PF_TRY(unlocked.read());
  return found;
}

Result<> MarkFile::lock(uint32_t vm) {
  // The file may have been removed or replaced since.
  if (struct stat about{}; file_ && ::fstat(file_.get(), &about) == 0 && about.st_nlink > 0)
    return {};
  unlock();
  Fd file = PF_TRY(open());
  const off_t byte = kFirstLockedByte + vm;
  const int type = is_writable(file) ? F_WRLCK : F_RDLCK;
  locking_ = {};
  for (Instant deadline = now() + kPatienceForLock; !set_lock(file, type, byte);) {
    if (!is_conflict(errno)) {
      locking_ = fail_errno("locking {}", path_);
      break;
    }
    if (find_lock(file, byte).value_or(kFirstLockedByte) < kFirstLockedByte) break;
    if (now() >= deadline) return fail(Error::Kind::kRefused, "it is locked");
    std::this_thread::sleep_for(1ms);
  }
  file_ = std::move(file);
  return {};
}

// Closing is not enough while a child of the VMM's has the descriptor too.
void MarkFile::unlock() {
  struct flock all{.l_type = F_UNLCK, .l_whence = SEEK_SET};
  if (file_) ::fcntl(file_.get(), F_OFD_SETLK, &all);
  file_ = {};
}

Result<MarkFile::Turn> MarkFile::await_turn() const {
  Turn turn(nullptr, [](const Fd* file) { set_lock(*file, F_UNLCK, kTurnsByte); });
  if (kind_ != Kind::kImage) return turn;
  for (Instant deadline = now() + kPatienceForTurn; !set_lock(file_, F_WRLCK, kTurnsByte);) {
    if (!is_conflict(errno) || find_lock(file_, kTurnsByte).value_or(kTurnsByte) < kTurnsByte)
      return turn;
    if (now() >= deadline)
      return fail(Error::Kind::kPending, "another VM's VMM is still writing the mark of {}", path_);
    std::this_thread::sleep_for(1ms);
  }
  turn.reset(&file_);
  return turn;
}

Result<Mark> MarkFile::read() const {
  std::array<std::byte, sizeof(Mark)> bytes;
  ssize_t got = kind_ == Kind::kImage
                    ? ::fgetxattr(file_.get(), kAttribute, bytes.data(), bytes.size())
                    : ::pread(file_.get(), bytes.data(), bytes.size(), 0);
  if (got >= 0) return Mark::parse(std::span(bytes).first(got));
  if (errno == ENODATA || errno == ERANGE) return Mark();
  if (errno == ENOTSUP) return fail("the storage of {} has no extended attributes", path_);
  return fail_errno("reading the mark of {}", path_);
}

// A mark never changes its size, so only the first needs room.
Result<> MarkFile::write(const Mark& mark) const {
  if (!is_writable(file_)) return check_is_sound();
  std::span bytes = mark.bytes();
  bool is_written = kind_ == Kind::kImage
                        ? ::fsetxattr(file_.get(), kAttribute, bytes.data(), bytes.size(), 0) == 0
                        : ::pwrite(file_.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes);
  if (!is_written) return fail_errno("writing the mark of {}", path_);
  return locking_;
}

Result<> MarkFile::check_is_sound() const {
  if (!is_writable(file_)) return fail("{} cannot be written", path_);
  return locking_;
}

}  // namespace pageferry::fence
