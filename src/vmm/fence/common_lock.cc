#include "vmm/fence/common_lock.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>
#include <utility>

#include "os/poll_until.h"
#include "os/wait.h"
#include "vmm/fence/directory.h"
#include "vmm/fence/own_locks.h"

namespace pageferry::fence {

CommonLock::CommonLock(const std::string& directory, uint32_t key)
    : MarkStore(Kind::kOwnFile, fmt::format("{}/{}", directory, kFileName)), byte_(key) {}

Result<Fd> CommonLock::open() const {
  PF_TRY(check_is_mounted(path()));
  constexpr int kFlags = O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;
  constexpr mode_t kMode = 0660;  // Whatever the umask, for the VMMs of other users.
  Fd file(::open(path().c_str(), kFlags));
  if (!file && errno == ENOENT) {
    file = Fd(::open(path().c_str(), kFlags | O_CREAT, kMode));
    if (file) ::fchmod(file.get(), kMode);
  }
  if (!file) return fail_on_storage("opening", path());
  return file;
}

Result<> CommonLock::probe() {
  PF_TRY(open());
  return {};
}

// A lock of more than one byte is a reader's, such as a backup's.
bool CommonLock::is_held_by_another(const Fd& file) const {
  const std::optional<struct flock> other = find_lock(file, byte_);
  return other && other->l_len == 1;
}

Result<MarkStore::Look> CommonLock::look(uint32_t /*vm*/) {
  const Fd file = PF_TRY(open());
  const bool is_free =
      poll_until(now() + kPatienceForLock, 1ms, [&] { return !is_held_by_another(file); });
  return Look{.holder = is_free ? Holder::kNobody : Holder::kAnotherVmm, .is_writable = true};
}

// A file that is open for reading takes only shared locks. So each VMM takes one and then looks for
// another's, as QEMU does on its images. Of two that do so at once, at most one finds none.
Result<> CommonLock::lock(uint32_t /*vm*/, bool /*beside_a_reader*/) {
  if (file_ && !std::exchange(is_doubted_, false)) return {};
  if (file_ && set_lock(file_, F_RDLCK, byte_)) return {};
  Fd file = PF_TRY(open());
  unlock();
  for (const Instant deadline = now() + kPatienceForLock;; std::this_thread::sleep_for(1ms)) {
    if (!set_lock(file, F_RDLCK, byte_)) return fail_on_storage("locking", path());
    if (!is_held_by_another(file)) break;
    set_lock(file, F_UNLCK, byte_);
    if (now() >= deadline) return fail(Error::Kind::kRefused, "{} is locked", path());
  }
  file_ = std::move(file);
  return {};
}

// Closing is not enough while a child of the VMM's has the descriptor too.
void CommonLock::unlock() {
  if (file_) set_lock(file_, F_UNLCK, byte_);
  file_ = {};
}

}  // namespace pageferry::fence
