#include "vmm/fence/mark_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "os/poll_until.h"
#include "os/wait.h"
#include "vmm/fence/directory.h"
#include "vmm/fence/own_locks.h"

namespace pageferry::fence {
namespace {

// Far from the bytes that QEMU and virtlockd lock, and from all data: SMB's locks bar I/O.
constexpr off_t kFirstLockedByte = off_t{1} << 62;
constexpr off_t kTurnsByte = kFirstLockedByte - 2;
constexpr off_t kReservationsByte = kFirstLockedByte - 3;
// QEMU's file-posix.c locks these bytes while it writes, and while it shares that with nobody. A
// backup that only reads locks the second too.
constexpr off_t kQemusWriteByte = 101;
constexpr off_t kQemusUnsharedWriteByte = 201;
constexpr Duration kPatienceForTurn = 10s;

bool is_conflict(int error) { return error == EAGAIN || error == EACCES; }

bool is_writable(const Fd& file) { return (::fcntl(file.get(), F_GETFL) & O_ACCMODE) == O_RDWR; }

}  // namespace

bool is_on_local_file_system(const std::string& path) {
  constexpr std::array<int64_t, 4> kLocal{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, TMPFS_MAGIC,
                                          XFS_SUPER_MAGIC};
  return std::ranges::count(kLocal, MarkFile(MarkFile::Kind::kImage, path).file_system()) > 0;
}

std::unexpected<Error> MarkFile::fail_at(const char* step) const {
  return fail_on_storage(step, path());
}

// Storage that cannot be written can still show that a copy is stale.
Result<MarkFile> MarkFile::open() const {
  if (kind() == Kind::kOwnFile) PF_TRY(check_is_mounted(path()));
  // Merely to open a device has udev probe it.
  struct stat about{};
  const bool is_there = ::stat(path().c_str(), &about) == 0;
  if (!is_there && kind() != Kind::kOwnFile) {
    // By QEMU's rule, a colon before any slash ends the name of a protocol.
    const size_t colon = path().find_first_of(":/");
    if (errno != ENOENT || colon == std::string::npos || path()[colon] != ':')
      return fail_at("opening");
    return fail(Error::Kind::kNotFound,
                "it has a disk by {}, and only files and RBD images can keep a mark",
                path().substr(0, colon));
  }
  if (is_there && !S_ISREG(about.st_mode))
    return fail(Error::Kind::kNotFound, "{} is not a plain file", path());
  // It waits for a file server to give up its lease, which the kernel breaks after 45 s.
  auto open_as = [this](int access, mode_t mode = 0) {
    const int flags = access | O_CLOEXEC | (kind() == Kind::kOwnFile ? O_NOFOLLOW | O_DSYNC : 0);
    return Fd(static_cast<int>(TEMP_FAILURE_RETRY(::open(path().c_str(), flags, mode))));
  };
  Fd file = open_as(kind() == Kind::kBackingImage ? O_RDONLY : O_RDWR);
  if (!file && errno == ENOENT && kind() == Kind::kOwnFile) {
    constexpr mode_t kMode = 0660;  // Whatever the umask, for the VMMs of other users.
    file = open_as(O_RDWR | O_CREAT, kMode);
    if (!file) {
      Error why = fail_at("making").error();
      if (why.kind == Error::Kind::kInvalid)
        why.kind = Error::Kind::kNotFound;  // There is no mark.
      return std::unexpected(why);
    }
    ::fchmod(file.get(), kMode);
  }
  if (!file && kind_of_storage_error(errno) != Error::Kind::kFailed) file = open_as(O_RDONLY);
  if (!file) return fail_at("opening");
  MarkFile opened(kind(), path());
  opened.file_ = std::move(file);
  return opened;
}

Result<> MarkFile::probe() {
  MarkFile unlocked = PF_TRY(open());
  const Mark mark = PF_TRY(unlocked.read());
  PF_TRY(unlocked.check_is_sound());
  unlocked.remove_dead_token();
  if (mark != Mark()) return {};
  const int file = unlocked.file_.get();
  const bool has_room =
      kind() == Kind::kOwnFile
          ? ::fallocate(file, 0, 0, sizeof mark) == 0 || (errno != ENOSPC && errno != EDQUOT)
          : ::fsetxattr(file, kAttribute, &mark, sizeof mark, XATTR_CREATE) == 0 || errno == EEXIST;
  return has_room ? Result<>() : fail_at("writing the mark of");
}

uint64_t MarkFile::identity() const {
  struct stat about{};
  return ::stat(path().c_str(), &about) == 0 ? about.st_ino : 0;
}

int64_t MarkFile::file_system() const {
  struct statfs about{};
  return ::statfs(path().c_str(), &about) == 0 ? about.f_type : 0;
}

bool MarkFile::is_unchanged_since(uint64_t unix_ms) const {
  struct stat about{};
  // A file system may round its times down to a second.
  return is_on_local_file_system(path()) && ::stat(path().c_str(), &about) == 0 &&
         std::cmp_less(about.st_ctime, unix_ms / 1000);
}

// A writer's lock that begins lower than ours is that of a VMM which locks whole images.
MarkFile::Holder MarkFile::find_holder(uint32_t vm) const {
  const std::optional<struct flock> other = find_lock(file_, kFirstLockedByte + vm);
  if (!other) return Holder::kNobody;
  if (other->l_start >= kFirstLockedByte) return Holder::kAnotherVmm;
  if (other->l_type == F_RDLCK) return Holder::kAReader;
  return kind() == Kind::kOwnFile ? Holder::kAnotherVmm : Holder::kAWriter;
}

WholeLock MarkFile::find_whole_lock(uint32_t vm) const {
  const Result<MarkFile> opened = open();
  return opened ? opened->whole_lock(vm) : WholeLock();
}

WholeLock MarkFile::whole_lock(uint32_t vm) const {
  if (find_holder(vm) != Holder::kAWriter) return {};
  return {.is_used = true, .is_the_vmms = is_own_lock(file_, 0) == true};
}

bool MarkFile::finds_qemus_locks() const {
  const Result<MarkFile> opened = open();
  return opened && opened->is_guarded_by_qemu();
}

bool MarkFile::lacks_own_qemus_lock() const {
  const Result<MarkFile> opened = open();
  return opened && (!find_lock(opened->file_, kQemusWriteByte) ||
                    is_own_lock(opened->file_, kQemusWriteByte) == false);
}

// VMs may share an image.
off_t MarkFile::reserved_byte(uint32_t vm) const {
  return kReservationsByte - (kind() == Kind::kOwnFile ? 0 : vm);
}

void MarkFile::reserve(uint32_t vm) {
  if (reservation_) return;
  Result<MarkFile> opened = open();
  if (opened && set_lock(opened->file_, F_RDLCK, reserved_byte(vm)))
    reservation_ = std::move(opened->file_);
}

// A lock that begins lower is a reader's, on all of the file.
bool MarkFile::is_reserved(uint32_t vm) {
  const std::optional<struct flock> other = find_lock(file_, reserved_byte(vm));
  return other && other->l_start == reserved_byte(vm);
}

Result<MarkFile::Look> MarkFile::look(uint32_t vm) {
  MarkFile unlocked = PF_TRY(open());
  // Any lock empties an NFS client's cache, and this one is in nobody's way.
  set_lock(unlocked.file_, F_RDLCK, kFirstLockedByte - 1);
  Look found{.is_writable = is_writable(unlocked.file_)};
  const Instant deadline = now() + kPatienceForLock;
  poll_until(deadline, 1ms, [&] {
    found.holder = unlocked.find_holder(vm);
    return found.holder != Holder::kAnotherVmm;
  });
  if (found.holder == Holder::kAReader &&
      !poll_until(deadline, 1ms, [&] { return !unlocked.turn_token().is_taken(); }))
    found.holder = Holder::kAnotherVmm;
  found.mark = PF_TRY(unlocked.read());
  return found;
}

Mark MarkFile::peek() const {
  std::array<std::byte, sizeof(Mark)> bytes;
  const ssize_t got = ::getxattr(path().c_str(), kAttribute, bytes.data(), bytes.size());
  return got < 0 ? Mark() : Mark::parse(std::span(bytes).first(got));
}

Result<> MarkFile::lock(uint32_t vm, bool beside_a_reader) {
  if (file_) {
    if (keeps_lock(vm)) return {};
    // While the storage fails, the old lock may be all that keeps a boot away.
    if (Result<> sound = probe(); !sound && sound.error().kind == Error::Kind::kFailed)
      return sound;
    unlock();
  }
  MarkFile opened = PF_TRY(open());
  PF_TRY(opened.take_lock(vm, beside_a_reader));
  opened.reservation_ = std::move(reservation_);
  *this = std::move(opened);
  return {};
}

// The file may have been removed or replaced. To ask for a lock that one has does no harm.
bool MarkFile::keeps_lock(uint32_t vm) {
  if (struct stat about{}; ::fstat(file_.get(), &about) != 0 || about.st_nlink == 0) return false;
  // The storage may have been read-only for a while.
  if (!is_writable(file_)) {
    if (const Result<MarkFile> anew = open(); anew && is_writable(anew->file_)) return false;
  }
  if (is_doubted_ && lock_type_) {
    locking_ =
        set_lock(file_, *lock_type_, kFirstLockedByte + vm) ? Result<>() : fail_at("locking");
    // A service of locks that is away may still have ours.
    if (!locking_ && locking_.error().kind != Error::Kind::kNotFound) return false;
  }
  is_doubted_ = is_doubted_ && !read();
  return !is_doubted_;
}

// Beside a reader only a shared lock can be had. That keeps others off once the reader has gone.
Result<> MarkFile::take_lock(uint32_t vm, bool beside_a_reader) {
  int type = is_writable(file_) ? F_WRLCK : F_RDLCK;
  for (Instant deadline = now() + kPatienceForLock;
       !set_lock(file_, type, kFirstLockedByte + vm);) {
    if (!is_conflict(errno)) {
      locking_ = fail_at("locking");
      if (locking_.error().kind == Error::Kind::kFailed) return locking_;
      break;
    }
    const Holder holder = find_holder(vm);
    if (holder == Holder::kAWriter) return {};
    if (now() >= deadline || (holder == Holder::kAReader && !beside_a_reader))
      return fail(Error::Kind::kRefused, "{} is locked", path());
    if (holder == Holder::kAReader) type = F_RDLCK;
    std::this_thread::sleep_for(1ms);
  }
  lock_type_ = type;
  return {};
}

// Closing is not enough while a child of the VMM's has the descriptor too.
void MarkFile::unlock() {
  struct flock all{.l_type = F_UNLCK, .l_whence = SEEK_SET};
  if (file_) ::fcntl(file_.get(), F_OFD_SETLK, &all);
  file_ = {};
}

TurnToken MarkFile::turn_token() const {
  return kind() == Kind::kOwnFile ? TurnToken(path()) : TurnToken(file_);
}

// A holder that lives has a shared lock on that byte.
void MarkFile::remove_dead_token() {
  if (!turn_token().is_taken() || !set_lock(file_, F_WRLCK, kTurnsByte)) return;
  turn_by_ = TurnBy::kToken;
  end_turn();
}

void MarkFile::end_turn() {
  if (turn_by_ == TurnBy::kToken) turn_token().remove();
  if (turn_by_ != TurnBy::kNothing) set_lock(file_, F_UNLCK, kTurnsByte);
  turn_by_ = TurnBy::kNothing;
}

Result<> MarkFile::begin_turn() {
  if (kind() != Kind::kImage && lock_type_ != F_RDLCK) return {};
  for (Instant deadline = now() + kPatienceForTurn; !set_lock(file_, F_WRLCK, kTurnsByte);) {
    if (!is_conflict(errno)) return {};
    if (auto other = find_lock(file_, kTurnsByte); other && other->l_start < kTurnsByte) {
      const TurnToken token = turn_token();
      if (other->l_type != F_RDLCK || !set_lock(file_, F_RDLCK, kTurnsByte)) return {};
      if (token.take()) {
        turn_by_ = TurnBy::kToken;
        return {};
      }
      const int error = errno;
      set_lock(file_, F_UNLCK, kTurnsByte);
      errno = error;
      if (kind_of_storage_error(error) != Error::Kind::kFailed)
        return {};  // There is no room for one.
      if (error != EEXIST) return fail_at("taking a turn at");
    }
    if (now() >= deadline)
      return fail(Error::Kind::kPending, "another VMM is still writing the mark of {}", path());
    std::this_thread::sleep_for(1ms);
  }
  turn_by_ = TurnBy::kLock;
  return {};
}

Result<Mark> MarkFile::read_attribute() const {
  std::array<std::byte, sizeof(Mark)> bytes;
  const ssize_t got = ::fgetxattr(file_.get(), kAttribute, bytes.data(), bytes.size());
  if (got >= 0) return Mark::parse(std::span(bytes).first(got));
  if (errno == ENODATA || errno == ERANGE) return Mark();
  if (errno != ENOTSUP) return fail_at("reading the mark of");
  return fail(Error::Kind::kNotFound, "the storage of {} has no extended attributes", path());
}

// A file of our own has the mark twice. GlusterFS serves old data even under a lock, but no old
// attribute. NFS 3 has no attributes, and the library of 17adea34 knows only the data.
Result<Mark> MarkFile::read() {
  Result<Mark> attribute = read_attribute();
  if (kind() != Kind::kOwnFile || (!attribute && attribute.error().kind == Error::Kind::kFailed))
    return attribute;
  std::array<std::byte, sizeof(Mark) + 1> room;
  const ssize_t got = ::pread(file_.get(), room.data(), room.size(), 0);
  if (got < 0) return fail_at("reading the mark of");
  const std::span bytes = std::span(room).first(got);
  if (!Mark::may_replace(bytes))
    return fail(Error::Kind::kNotFound, "{} holds something other than a mark", path());
  return Mark::merge(attribute.value_or(Mark()), Mark::parse(bytes));
}

// A mark never changes its size, so only the first needs room. The data goes first, or storage with
// room for only the attribute would have a mark that can never be rewritten.
Result<> MarkFile::write(const Mark& mark) {
  if (!is_writable(file_)) return check_is_sound();
  const std::span bytes = mark.bytes();
  if (kind() == Kind::kOwnFile) {
    const ssize_t written = ::pwrite(file_.get(), bytes.data(), bytes.size(), 0);
    if (written >= 0) errno = ENOSPC;
    if (written != std::ssize(bytes)) return fail_at("writing the mark of");
  }
  if (::fsetxattr(file_.get(), kAttribute, bytes.data(), bytes.size(), 0) != 0 &&
      (kind() != Kind::kOwnFile || kind_of_storage_error(errno) == Error::Kind::kFailed))
    return fail_at("writing the mark of");
  return {};
}

// A guest's own flushes leave attributes out. A file of our own is written through.
Result<> MarkFile::flush() {
  if (kind() == Kind::kOwnFile || ::fsync(file_.get()) == 0) return {};
  return kind_of_storage_error(errno) == Error::Kind::kFailed ? fail_at("flushing the mark of")
                                                              : Result<>();
}

Result<> MarkFile::check_is_sound() const {
  if (!is_writable(file_)) return fail(Error::Kind::kNotFound, "{} cannot be written", path());
  return locking_;
}

bool MarkFile::is_guarded_by_qemu() const {
  return find_lock(file_, kQemusWriteByte) && find_lock(file_, kQemusUnsharedWriteByte);
}

// On storage where the VM's lock is in our own way, nothing is known of QEMU's.
bool MarkFile::is_guarded_by_another_qemu(uint32_t vm) const {
  return is_guarded_by_qemu() && !find_lock(file_, kFirstLockedByte + vm) &&
         is_own_lock(file_, kQemusWriteByte) == false;
}

}  // namespace pageferry::fence
