// gRPC's timers run on CLOCK_MONOTONIC, but Abseil has their threads sleep until a time of the wall
// clock. When that is set back by an hour, no channel connects again and no call times out for an
// hour. So the daemons define Abseil's condition variable in place of its own.

#include <absl/synchronization/mutex.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <climits>

// ThreadSanitizer would see these accesses, but not the locks that order them. A later Abseil has
// these functions in its header, and times the wait for a reconnection by the steady clock.
#if !defined(__SANITIZE_THREAD__) && ABSL_LTS_RELEASE_VERSION < 20230802

// `cv_` counts the signals, and its lower half is the futex.
absl::CondVar::~CondVar() { cv_ = 0; }

void absl::CondVar::Signal() {
  ++cv_;
  ::syscall(SYS_futex, &cv_, FUTEX_WAKE_PRIVATE, 1);
}

void absl::CondVar::SignalAll() {
  ++cv_;
  ::syscall(SYS_futex, &cv_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

// gRPC never waits under a reader's lock.
bool absl::CondVar::WaitWithTimeout(Mutex* mu, Duration timeout) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  const timespec longest = ToTimespec(std::max(timeout, ZeroDuration()));
  const auto seen = static_cast<uint32_t>(cv_.load());
  mu->Unlock();
  const bool has_timed_out =
      ::syscall(SYS_futex, &cv_, FUTEX_WAIT_PRIVATE, seen, &longest) != 0 && errno == ETIMEDOUT;
  mu->Lock();
  return has_timed_out;
}

// absl::Now() goes on from the old time for a moment after a step.
bool absl::CondVar::WaitWithDeadline(Mutex* mu, Time deadline) {
  return WaitWithTimeout(mu, deadline - FromChrono(std::chrono::system_clock::now()));
}

void absl::CondVar::Wait(Mutex* mu) { WaitWithTimeout(mu, InfiniteDuration()); }

#endif
