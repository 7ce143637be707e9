#include "vmm/qemu/hooks/thread_hook.h"

#include <dlfcn.h>
#include <pthread.h>

#include <atomic>
#include <cerrno>
#include <thread>

#include "base/units.h"
#include "os/side_by_side.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

constexpr Duration kBetweenTries = 2ms;

constinit std::atomic<bool> waits_for_room = false;

}  // namespace

ThreadPatience::ThreadPatience() { waits_for_room = true; }

ThreadPatience::~ThreadPatience() { waits_for_room = false; }

// NOLINTNEXTLINE(*-declaration-parameter-name): the C library's names are reserved.
extern "C" [[gnu::visibility("default")]] int pthread_create(pthread_t* thread,
                                                             const pthread_attr_t* attributes,
                                                             void* (*start)(void*),
                                                             void* argument) noexcept {
  using Create = int(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*);
  static auto* const next = reinterpret_cast<Create*>(::dlsym(RTLD_NEXT, "pthread_create"));
  int error = next(thread, attributes, start, argument);
  if (error != EAGAIN || !waits_for_room || is_starting_optional_thread()) return error;
  say("QEMU waits for room for a thread to save the VM; raise its TasksMax or RLIMIT_NPROC");
  // It goes on when the save has ended meanwhile, since its caller would still abort.
  while ((error = next(thread, attributes, start, argument)) == EAGAIN)
    std::this_thread::sleep_for(kBetweenTries);
  return error;
}

}  // namespace pageferry::qemu
