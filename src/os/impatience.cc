#include "os/impatience.h"

#include <unistd.h>

#include <csignal>

namespace pageferry {
namespace {

constexpr timespec kInterval{.tv_nsec = 250'000};

}  // namespace

Impatience::Impatience() {
  // A signal that is ignored ends no wait.
  struct sigaction nothing{};
  nothing.sa_handler = [](int) {};
  nothing.sa_flags = SA_RESTART;
  ::sigaction(SIGURG, &nothing, nullptr);

  sigevent event{.sigev_signo = SIGURG, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = ::gettid();
  timer_t timer{};
  if (::timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) return;
  timer_ = timer;
  itimerspec times{.it_interval = kInterval, .it_value = kInterval};
  ::timer_settime(timer, 0, &times, nullptr);
}

Impatience::~Impatience() {
  if (timer_) ::timer_delete(*timer_);
}

void close_promptly(Fd connection) {
  if (!connection) return;
  Impatience impatience;
  connection = Fd();
}

}  // namespace pageferry
