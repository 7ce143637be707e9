#pragma once

#include <mutex>

// Annotations for clang's thread-safety analysis, which `./dev lint` runs.
#ifdef __clang__
#define PF_THREAD_SAFETY(attribute) __attribute__((attribute))
#else
#define PF_THREAD_SAFETY(attribute)
#endif

// A member that is used only under that mutex.
#define PF_GUARDED_BY(mutex) PF_THREAD_SAFETY(guarded_by(mutex))
// A function or lambda whose caller holds that mutex.
#define PF_REQUIRES(mutex) PF_THREAD_SAFETY(requires_capability(mutex))

namespace pageferry {

// A std::mutex that the analysis knows. Take it with a ScopedLock.
class PF_THREAD_SAFETY(capability("mutex")) CheckedMutex : private std::mutex {
  friend class ScopedLock;
};

// It is a std::unique_lock, so a std::condition_variable can wait with it.
class PF_THREAD_SAFETY(scoped_lockable) ScopedLock : public std::unique_lock<std::mutex> {
 public:
  explicit ScopedLock(CheckedMutex& mutex) PF_THREAD_SAFETY(acquire_capability(mutex))
      : unique_lock(mutex) {}
  ~ScopedLock() PF_THREAD_SAFETY(release_capability()) {}

  void lock() PF_THREAD_SAFETY(acquire_capability()) { unique_lock::lock(); }
  void unlock() PF_THREAD_SAFETY(release_capability()) { unique_lock::unlock(); }
};

}  // namespace pageferry
