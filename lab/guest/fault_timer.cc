#include "guest/fault_timer.h"

#include <sys/resource.h>

#include "os/wait.h"

namespace pageferry::guest {
namespace {

// A huge page may be lent in parts this small, so one load says nothing about the rest of it.
constexpr uint64_t kStrideBytes = 4 * kKiB;

long faults_of_this_thread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt + usage.ru_majflt;
}

// A sanitizer's shadow would add faults of its own.
[[gnu::noinline, gnu::no_sanitize("address", "thread")]] void load(const std::byte* address) {
  [[maybe_unused]] std::byte value = *static_cast<const volatile std::byte*>(address);
}

std::optional<Duration> time_if_trapped(const auto& access) {
  long faults = faults_of_this_thread();
  Instant start = now();
  access();
  Instant end = now();
  if (faults_of_this_thread() == faults) return std::nullopt;
  return end - start;
}

[[gnu::noinline]] std::optional<Duration> time_load(const std::byte* address) {
  return time_if_trapped([&] { load(address); });
}

}  // namespace

FaultTimer::FaultTimer(const Memory& memory, PageIsHere page_is_here)
    : memory_(memory), page_is_here_(std::move(page_is_here)), mapped_(memory.pages()) {}

void FaultTimer::warm_up() {
  volatile std::byte stack[8 * kKiB];
  for (volatile std::byte& byte : stack) byte = std::byte{0};
  time_load(const_cast<std::byte*>(stack));
}

std::optional<Fault> FaultTimer::touch(uint64_t offset, uint64_t bytes,
                                       const std::function<void()>& access) {
  if (!lending_) {
    std::optional<Fault> fault = touch(offset, bytes);
    access();
    return fault;
  }
  bool network = is_missing(offset, bytes);
  std::optional<Fault> fault = probe(offset, bytes);
  if (std::optional<Duration> time = time_if_trapped(access)) {
    fault = Fault{*time + (fault ? fault->time : 0s), network};
  }
  return fault;
}

bool FaultTimer::is_missing(uint64_t offset, uint64_t bytes) {
  for (uint64_t at = offset; at < offset + bytes; at += kStrideBytes) {
    if (!mapped(at) && !page_is_here_(memory_.for_reading(at))) return true;
  }
  return false;
}

std::optional<Fault> FaultTimer::probe(uint64_t offset, uint64_t bytes) {
  bool network = is_missing(offset, bytes);
  if (network) ++waiting_;
  std::optional<Fault> fault;
  for (uint64_t at = offset; at < offset + bytes; at += kStrideBytes) {
    if (mapped(at)) continue;
    const std::byte* address = memory_.for_reading(at);
    bool whole = !network || page_is_here_(address);
    if (std::optional<Duration> time = time_load(address)) {
      fault = Fault{*time + (fault ? fault->time : 0s), network};
    }
    if (whole) mapped(at) = true;
  }
  if (network) --waiting_;
  return fault;
}

}  // namespace pageferry::guest
