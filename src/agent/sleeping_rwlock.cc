// The C library's read-write locks spin while another thread is halfway into or out of one. A
// realtime thread that has just taken that thread's core spins for ever. OpenSSL takes such locks
// on the lanes' threads, for each handshake and each new key, so the program defines these
// functions in place of the C library's. Those that only try for a lock never spin.

#include <pthread.h>

#include <cerrno>
#include <thread>

#include "base/units.h"

// A sanitizer has to see the locks itself, and its own spin anyway.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

namespace pageferry {
namespace {

// OpenSSL holds its locks for a microsecond, so most waits are over by then.
constexpr int kTriesBeforeSleeping = 100;
// The rests grow, or many waiters on one core would leave the holder no time.
constexpr Duration kShortestRest = 50us;
constexpr Duration kLongestRest = 5ms;

int await_lock(pthread_rwlock_t* lock, int (*try_lock)(pthread_rwlock_t*)) {
  int error = 0;
  for (int tries = 0; tries < kTriesBeforeSleeping; ++tries) {
    if (error = try_lock(lock); error != EBUSY) return error;
    __builtin_ia32_pause();
  }
  for (Duration rest = kShortestRest; error == EBUSY; rest = std::min(2 * rest, kLongestRest)) {
    std::this_thread::sleep_for(rest);
    error = try_lock(lock);
  }
  return error;
}

}  // namespace
}  // namespace pageferry

// NOLINTBEGIN(*-declaration-parameter-name)
extern "C" {

int pthread_rwlock_rdlock(pthread_rwlock_t* lock) noexcept {
  return pageferry::await_lock(lock, pthread_rwlock_tryrdlock);
}

int pthread_rwlock_wrlock(pthread_rwlock_t* lock) noexcept {
  return pageferry::await_lock(lock, pthread_rwlock_trywrlock);
}

}  // extern "C"
// NOLINTEND(*-declaration-parameter-name)

#endif
