#include "vmm/library/hole_guard.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <ctime>
#include <mutex>
#include <utility>

#include "base/limits.h"

namespace pageferry::vmm {

// The handler reads these without a lock. `limit` is set last, and is zero in one that is free.
struct HoleGuard::Range {
  std::atomic<uint64_t> start;
  std::atomic<uint64_t> limit;
};

namespace {

constexpr timespec kPause{.tv_nsec = 100'000};

// It is global because a signal handler can be given no argument.
constinit struct {
  std::mutex mutex;
  std::array<HoleGuard::Range, kMaxRegions> ranges{};
  struct sigaction previous_handler{};
  bool installed = false;
} registry;

bool is_free(const HoleGuard::Range& range) { return range.limit == 0; }

void on_sigsegv(int signal, siginfo_t* info, void* context) {
  auto has_it = [address = reinterpret_cast<uintptr_t>(info->si_addr)](const auto& range) {
    return address < range.limit && address >= range.start;
  };
  if (info->si_code == SEGV_MAPERR && std::ranges::any_of(registry.ranges, has_it)) {
    int saved_errno = errno;
    ::nanosleep(&kPause, nullptr);
    errno = saved_errno;
    return;  // The thread tries again.
  }
  const struct sigaction& previous = registry.previous_handler;
  bool is_function = previous.sa_handler != SIG_DFL && previous.sa_handler != SIG_IGN;
  if (is_function && (previous.sa_flags & SA_RESETHAND) == 0) {
    bool wants_info = (previous.sa_flags & SA_SIGINFO) != 0;
    return wants_info ? previous.sa_sigaction(signal, info, context) : previous.sa_handler(signal);
  }
  // A fault comes again by itself, and a signal that was sent does not.
  ::sigaction(SIGSEGV, &previous, nullptr);
  if (info->si_code <= 0) ::raise(SIGSEGV);
}

}  // namespace

HoleGuard::HoleGuard(uint64_t address, uint64_t bytes) {
  std::lock_guard lock(registry.mutex);
  auto* range = std::ranges::find_if(registry.ranges, is_free);
  if (range == registry.ranges.end()) return;
  range_ = range;
  range_->start = address;
  range_->limit = address + bytes;
  if (std::exchange(registry.installed, true)) return;
  ::sigaction(SIGSEGV, nullptr, &registry.previous_handler);
  struct sigaction handler = registry.previous_handler;
  handler.sa_sigaction = on_sigsegv;
  handler.sa_flags = SA_SIGINFO | SA_ONSTACK | (handler.sa_flags & SA_NODEFER);
  ::sigaction(SIGSEGV, &handler, nullptr);
}

HoleGuard::~HoleGuard() {
  if (range_ == nullptr) return;
  std::lock_guard lock(registry.mutex);
  range_->limit = 0;
  // A handler that the VMM has installed since may pass faults on to ours.
  struct sigaction current{};
  ::sigaction(SIGSEGV, nullptr, &current);
  if (current.sa_sigaction != on_sigsegv || !std::ranges::all_of(registry.ranges, is_free)) return;
  ::sigaction(SIGSEGV, &registry.previous_handler, nullptr);
  registry.installed = false;
}

}  // namespace pageferry::vmm
