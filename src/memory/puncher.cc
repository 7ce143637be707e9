#include "memory/puncher.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <thread>
#include <vector>

#include "os/impatience.h"
#include "os/memfd.h"
#include "os/wait.h"

// This is clone(), which ThreadSanitizer would take for a fork.
// NOLINTNEXTLINE(*-reserved-identifier, *-identifier-naming)
extern "C" int __clone(int (*run)(void*), void* stack, int flags, void* argument, ...);

namespace pageferry {
namespace {

// A lock that is had this soon has no long queue, whatever a busy core has added.
constexpr Duration kAtOnce = 20ms;
constexpr int kTriesOfLocks = 5;
// A newcomer often jumps the queue, though hardly twice running once the next has had time to wake.
constexpr int kLooksInARow = 6;
constexpr timespec kRestBetweenLooks = {.tv_nsec = 1'000'000};

struct Errand {
  std::span<const Puncher::Hole> holes;
  std::span<const int> kept;  // Descriptors, in rising order.
  bool awaits_locks = false;  // Of all that it keeps.
};

// On hugetlbfs, even asking for the position takes the file's lock.
bool are_locks_had_at_once(std::span<const int> files) {
  for (int looks = 0; looks < kLooksInARow; ++looks) {
    if (looks > 0) ::syscall(SYS_nanosleep, &kRestBetweenLooks, nullptr);
    Instant began = now();
    for (int file : files) ::syscall(SYS_lseek, file, 0, SEEK_CUR);
    if (now() - began >= kAtOnce) return false;
  }
  return true;
}

bool are_locks_free(std::span<const int> files) {
  for (int tries = 0; tries < kTriesOfLocks; ++tries) {
    if (are_locks_had_at_once(files)) return true;
  }
  return false;
}

// It runs in the place of the thread that waits for it, and may neither allocate nor take a lock.
// It exits with an errno, or 0.
int run_child(void* argument) {
  const auto& [holes, kept, awaits_locks] = *static_cast<const Errand*>(argument);
  ::prctl(PR_SET_NAME, "pageferry-punch");
  {
    // The agent may have closed a lingering socket since, and left the last close to us.
    Impatience impatience;
    unsigned first = 0;
    for (unsigned fd : kept) {
      if (fd > first && ::syscall(SYS_close_range, first, fd - 1, 0) != 0) return errno;
      first = fd + 1;
    }
    if (::syscall(SYS_close_range, first, ~0U, 0) != 0) return errno;
  }
  for (auto [file, offset, bytes, is_guarded, truncates] : holes) {
    if (truncates && ::ftruncate(file, 0) == 0 && ::ftruncate(file, static_cast<off_t>(bytes)) != 0)
      return errno;
    if (is_guarded) refuse_holes(file, false);
    if (::fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                    static_cast<off_t>(bytes)) != 0) {
      return errno;
    }
    if (is_guarded) refuse_holes(file, true);
  }
  return awaits_locks && !are_locks_free(kept) ? EBUSY : 0;
}

// Returns false if it waited for locks in vain.
Result<bool> run_in_child(Errand errand) {
  alignas(16) std::array<std::byte, 64 * kKiB> stack;
  // Without a signal for its exit, no other wait for a child can take it.
  pid_t child = __clone(run_child, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK, &errand);
  if (child < 0 && (errno == EAGAIN || errno == ENOMEM))
    return fail(Error::Kind::kRefused, "this host has no process left to empty guest memory");
  if (child < 0) return fail_errno("starting a process to empty guest memory");
  int status = 0;
  while (::waitpid(child, &status, __WALL) < 0) {
    if (errno != EINTR) return fail_errno("waiting for the process that empties guest memory");
  }
  if (status == 0) return true;
  if (errand.awaits_locks && WIFEXITED(status) && WEXITSTATUS(status) == EBUSY) return false;
  errno = WIFEXITED(status) ? WEXITSTATUS(status) : EINTR;
  return fail_errno("emptying guest memory");
}

// The VMM shares our open file, so a lock on that would last as long as the VMM.
Result<Fd> lock_anew(const Fd& ledger) {
  Fd own(::open(fmt::format("/proc/self/fd/{}", ledger.get()).c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET};
  if (!own || ::fcntl(own.get(), F_OFD_SETLK, &lock) != 0) return fail_errno("locking a ledger");
  return own;
}

}  // namespace

Result<> Puncher::punch(std::span<const Hole> holes) const {
  if (holes.empty()) return {};
  std::vector<int> kept;
  for (const Hole& hole : holes) kept.push_back(hole.file);
  Fd lock = ledger_ != nullptr ? PF_TRY(lock_anew(*ledger_)) : Fd();
  if (lock) kept.push_back(lock.get());
  std::ranges::sort(kept);

  if (calls_ == 0) last_progress_ = now();
  ++calls_;
  Result<bool> punched = run_in_child({holes, kept});
  last_progress_ = now();
  --calls_;
  PF_TRY(punched);
  return {};
}

void Puncher::give_back(std::span<const Hole> holes, const std::atomic<bool>& gives_up) {
  for (;; std::this_thread::sleep_for(10ms)) {
    Result<> punched = Puncher().punch(holes);
    if (punched || punched.error().kind != Error::Kind::kRefused || gives_up) return;
  }
}

Result<> Puncher::await_free_locks(std::span<const int> files) {
  if (files.empty()) return {};
  std::vector kept(files.begin(), files.end());
  std::ranges::sort(kept);
  if (run_in_child({.kept = kept, .awaits_locks = true}).value_or(true)) return {};
  return fail(Error::Kind::kRefused,
              "the VMM keeps the lock on its memory's file busy; it is admitted once it lets go");
}

Result<> Puncher::check_none_pending(const Fd& ledger) {
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (::fcntl(ledger.get(), F_OFD_GETLK, &lock) != 0)
    return fail_errno("asking who locks a ledger");
  if (lock.l_type == F_UNLCK) return {};
  return fail(Error::Kind::kRefused,
              "a call of the last agent still waits for the lock that this VMM holds on its "
              "memory's file; it is admitted once it lets go");
}

}  // namespace pageferry
