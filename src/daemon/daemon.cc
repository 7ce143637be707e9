#include "daemon/daemon.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <csignal>

#include "base/check.h"
#include "daemon/log.h"
#include "os/wait.h"

namespace pageferry {
namespace {

sigset_t our_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (int signal : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal);
  return signals;
}

// Returns 0 if none has come by `deadline`.
int next_signal(const Fd& signals, Instant deadline) {
  pollfd event{.fd = signals.get(), .events = POLLIN};
  wait_for({&event, 1}, deadline);
  signalfd_siginfo signal{};
  return ::read(signals.get(), &signal, sizeof signal) > 0 ? static_cast<int>(signal.ssi_signo) : 0;
}

void reload(const Duties& duties) {
  ::sd_notify(0, "RELOADING=1");
  if (Result<> reloaded = duties.reload(); reloaded) {
    log::info("certificates replaced");
    ::sd_notify(0, "READY=1\nSTATUS=");
  } else {
    log::error("keeping the old certificates", {{"error", reloaded.error().message}});
    ::sd_notify(0, "READY=1\nSTATUS=The new certificates were refused; see the log");
  }
}

// Returns when it is due again. A few rounds may be missed before systemd acts.
Instant feed_watchdog(const Duties& duties) {
  uint64_t patience_us = 0;
  if (::sd_watchdog_enabled(0, &patience_us) <= 0) return kNever;
  if (Result<> pulse = duties.check_pulse(); pulse) {
    ::sd_notify(0, "WATCHDOG=1");
  } else {
    log::warn("not feeding the watchdog", {{"error", pulse.error().message}});
  }
  return now() + std::chrono::microseconds(patience_us) / 5;
}

}  // namespace

void become_daemon() {
  sigset_t signals = our_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  std::signal(SIGCHLD, SIG_DFL);  // Left ignored by our parent, it would hide how launchers end.

  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &descriptors);
  // Once there are threads, growing the table of descriptors stops whoever opens one for many
  // milliseconds. That could be a lane that reconnects, so it is grown now.
  Fd highest(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 4095));
}

void serve_until_stopped(const Duties& duties) {
  sigset_t wanted = our_signals();
  Fd signals(::signalfd(-1, &wanted, SFD_CLOEXEC | SFD_NONBLOCK));
  PF_CHECK(signals);
  ::sd_notify(0, "READY=1");
  for (Instant due = now();;) {
    if (now() >= due) due = feed_watchdog(duties);
    int signal = next_signal(signals, due);
    if (signal == SIGHUP) reload(duties);
    if (signal == SIGHUP || signal == 0) continue;
    log::info("stopping", {{"signal", signal}});
    ::sd_notify(0, "STOPPING=1");
    return;
  }
}

}  // namespace pageferry
