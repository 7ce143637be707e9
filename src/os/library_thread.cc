#include "os/library_thread.h"

#include <pthread.h>

#include <csignal>
#include <future>

namespace pageferry {

std::thread start_library_thread(const char* name, std::move_only_function<void()> body) {
  // A new thread inherits this mask, so there is no moment at which it could take a signal.
  struct Mask {
    Mask() {
      sigset_t blocked;
      ::sigfillset(&blocked);
      for (int own : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGSYS}) ::sigdelset(&blocked, own);
      ::pthread_sigmask(SIG_BLOCK, &blocked, &before);
    }
    ~Mask() { ::pthread_sigmask(SIG_SETMASK, &before, nullptr); }
    sigset_t before;
  } mask;
  // An agent knows a VMM by a thread's name, so that is there before the VM runs.
  std::promise<void> named;
  std::future<void> has_name = named.get_future();
  std::thread thread([name, named = std::move(named), body = std::move(body)]() mutable {
    ::pthread_setname_np(::pthread_self(), name);
    named.set_value();
    body();
  });
  has_name.wait();
  return thread;
}

}  // namespace pageferry
