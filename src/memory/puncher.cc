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

struct Errand {
  std::span<const Puncher::Hole> holes;
  std::span<const int> kept;  // Descriptors, in rising order.
};

// It runs in the place of the thread that waits for it, and may neither allocate nor take a lock.
// It exits with an errno, or 0.
int run_child(void* argument) {
  const auto& [holes, kept] = *static_cast<const Errand*>(argument);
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
  for (auto [file, offset, bytes, is_guarded] : holes) {
    if (is_guarded) refuse_holes(file, false);
    if (::fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                    static_cast<off_t>(bytes)) != 0) {
      return errno;
    }
    if (is_guarded) refuse_holes(file, true);
  }
  return 0;
}

Result<> run_in_child(Errand errand) {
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
  if (status == 0) return {};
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
  Result<> punched = run_in_child({holes, kept});
  last_progress_ = now();
  --calls_;
  return punched;
}

void Puncher::give_back(std::span<const Hole> holes) {
  for (;; std::this_thread::sleep_for(10ms)) {
    Result<> punched = Puncher().punch(holes);
    if (punched || punched.error().kind != Error::Kind::kRefused) return;
  }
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
