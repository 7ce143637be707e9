#include "memory/guarded_mapping.h"

#include <signal.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>

#include "base/check.h"
#include "base/limits.h"

namespace pageferry {

// The handler reads these without a lock. `start` is set last and cleared first.
struct GuardedMapping::Guard {
  std::atomic<std::byte*> start;
  std::atomic<uint64_t> bytes;
  std::atomic<bool> broken;
  std::atomic<bool> is_covered;  // The handler that has broken it is done.
  std::atomic<bool> has_met_poison;
  std::atomic<OnPoison> on_poison;
  std::atomic<uint64_t> zeros_from;
};

namespace {

using Guard = GuardedMapping::Guard;
using OnPoison = GuardedMapping::OnPoison;

// Our only global, because a signal handler can be given no argument.
constinit struct {
  std::mutex mutex;  // Held to take a guard.
  std::array<Guard, kMaxVms * kMaxRegions> guards{};
  struct sigaction previous_handler{};
  bool installed = false;
} registry;

// This runs in a signal handler, so it bypasses mmap(), to which sanitizers add work of their own.
bool map_scratch(std::byte* start, uint64_t bytes) {
  constexpr long kAccess = PROT_READ | PROT_WRITE;
  constexpr long kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE;
  if (::syscall(SYS_mmap, start, bytes, kAccess, kFlags, -1L, 0L) == -1) {
    // With vm.overcommit_memory=2 that counts in full, and a sparse file only as it is touched.
    constexpr long kShared = MAP_SHARED | MAP_FIXED;
    long file = ::syscall(SYS_memfd_create, "pageferry-scratch", MFD_CLOEXEC);
    if (file < 0) return false;
    bool is_mapped = ::syscall(SYS_ftruncate, file, bytes) == 0 &&
                     ::syscall(SYS_mmap, start, bytes, kAccess, kShared, file, 0L) != -1;
    ::syscall(SYS_close, file);
    if (!is_mapped) return false;
  }
  ::madvise(start, bytes, MADV_DONTDUMP);  // A peer's chunks may yet land here.
  return true;
}

// Scattered scratch pages would each cost a mapping, of which a process has few, so the first bad
// touch covers the whole region. Those who are copying it see `broken` once they have finished.
bool cover(const void* address, bool is_poisoned) {
  for (Guard& guard : registry.guards) {
    std::byte* start = guard.start;
    uint64_t bytes = guard.bytes;
    uint64_t offset = reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(start);
    if (start == nullptr || offset >= bytes || start != guard.start) continue;
    if (is_poisoned && offset >= guard.zeros_from)
      return map_scratch(start + offset / kBlockBytes * kBlockBytes, kBlockBytes);
    if (is_poisoned && guard.on_poison != OnPoison::kBreak) return false;
    if (is_poisoned) guard.has_met_poison = true;
    // A thread that loses this race faults again until the winner has mapped.
    if (guard.broken.exchange(true)) return true;
    if (!map_scratch(start, bytes)) return false;
    guard.is_covered = true;
    return true;
  }
  return false;
}

void on_sigbus(int signal, siginfo_t* info, void* context) {
  int saved_errno = errno;
  bool is_poisoned = info->si_code == BUS_MCEERR_AR;
  bool covered = (info->si_code == BUS_ADRERR || is_poisoned) && cover(info->si_addr, is_poisoned);
  errno = saved_errno;
  if (covered) return;

  const struct sigaction& previous = registry.previous_handler;
  if ((previous.sa_flags & SA_SIGINFO) != 0) return previous.sa_sigaction(signal, info, context);
  ::sigaction(SIGBUS, &previous, nullptr);
  ::raise(SIGBUS);
}

Guard* take_guard(std::span<std::byte> bytes, OnPoison on_poison) {
  std::lock_guard lock(registry.mutex);
  if (!std::exchange(registry.installed, true)) {
    struct sigaction handler{};
    handler.sa_sigaction = on_sigbus;
    handler.sa_flags = SA_SIGINFO;
    PF_CHECK(::sigaction(SIGBUS, &handler, &registry.previous_handler) == 0);
  }
  for (Guard& guard : registry.guards) {
    if (guard.start != nullptr) continue;
    guard.bytes = bytes.size();
    guard.broken = guard.is_covered = guard.has_met_poison = false;
    guard.on_poison = on_poison;
    guard.zeros_from = UINT64_MAX;
    guard.start = bytes.data();
    return &guard;
  }
  return nullptr;
}

}  // namespace

Result<GuardedMapping> GuardedMapping::map(const Fd& file, uint64_t offset, uint64_t bytes,
                                           OnPoison on_poison) {
  void* start = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE,
                       file.get(), static_cast<off_t>(offset));
  if (start == MAP_FAILED) return fail_errno("mapping guest memory for reading and writing");
  std::span mapped(static_cast<std::byte*>(start), bytes);
  Guard* guard = take_guard(mapped, on_poison);
  if (guard == nullptr) {
    ::munmap(start, bytes);
    return fail(Error::Kind::kRefused, "mapping guest memory: this host has too many regions");
  }
  GuardedMapping mapping(mapped, guard);
  if (::madvise(start, bytes, MADV_DONTDUMP) != 0) {
    return fail_errno("keeping guest memory out of core dumps");
  }
  return mapping;
}

bool GuardedMapping::intact() const { return !guard_->broken; }

bool GuardedMapping::has_met_poison() const { return guard_->has_met_poison; }

Result<> GuardedMapping::mend(const Fd& file, uint64_t offset,
                              const std::function<Result<>()>& prepare) const {
  if (!guard_->is_covered) return {};
  constexpr long kAccess = PROT_READ | PROT_WRITE;
  constexpr long kFlags = MAP_SHARED | MAP_FIXED | MAP_NORESERVE;
  // ThreadSanitizer would take mmap() for a write, beside those of other threads.
  if (::syscall(SYS_mmap, bytes_.data(), bytes_.size(), kAccess, kFlags, long{file.get()},
                offset) == -1) {
    auto failure = fail_errno("mapping guest memory again");
    map_scratch(bytes_.data(), bytes_.size());  // A failed MAP_FIXED may leave nothing there.
    return failure;
  }
  ::madvise(bytes_.data(), bytes_.size(), MADV_DONTDUMP);
  if (Result<> prepared = prepare(); !prepared) {
    map_scratch(bytes_.data(), bytes_.size());
    return prepared;
  }
  guard_->is_covered = false;
  guard_->broken = false;
  return {};
}

void GuardedMapping::zero_poison_from(uint64_t offset) const { guard_->zeros_from = offset; }

Result<> GuardedMapping::cover_page(uint64_t offset) const {
  PF_CHECK(offset % kBlockBytes == 0 && offset < bytes_.size());
  if (map_scratch(&bytes_[offset], kBlockBytes)) return {};
  return fail_errno("covering a page that has a memory error");
}

Result<> GuardedMapping::allocate(std::span<const std::byte> part) const {
  uint64_t first = part.data() - bytes_.data();
  uint64_t limit = first + part.size();
  PF_CHECK(limit <= bytes_.size());
  // Each call holds the lock on our address space, and any thread that needs memory waits.
  constexpr uint64_t kStep = 2 * kMiB;
  for (uint64_t at = first - first % kBlockBytes; at < limit; at += kStep) {
    if (::madvise(&bytes_[at], std::min(kStep, limit - at), MADV_POPULATE_WRITE) == 0) continue;
    if (errno == EHWPOISON) return fail("a page has a memory error, as dmesg will show");
    return fail("this host has no memory left");
  }
  return intact() ? Result<>() : fail("this host had no memory left");
}

void GuardedMapping::Unmap::operator()(Guard* guard) const {
  uint64_t bytes = guard->bytes;
  ::munmap(guard->start.exchange(nullptr), bytes);
}

}  // namespace pageferry
