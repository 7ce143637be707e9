#include "daemon/daemon.h"

#include <sys/resource.h>
#include <sys/signalfd.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <csignal>

#include "base/check.h"
#include "daemon/log.h"
#include "os/descriptor.h"
#include "os/wait.h"

namespace pageferry {
namespace {

// A SIGHUP that is queued with this value asks for an answer. A process that does not expect that
// signal ignores it.
constexpr int kWantsAnswer = 1;
constexpr int kAnswerSignal = SIGURG;
constexpr timespec kAnswerPatience{.tv_sec = 60};

sigset_t our_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (int signal : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal);
  return signals;
}

// Its number is 0 if none has come by `deadline`.
signalfd_siginfo next_signal(const Fd& signals, Instant deadline) {
  pollfd event{.fd = signals.get(), .events = POLLIN};
  wait_for({&event, 1}, deadline);
  signalfd_siginfo signal{};
  return ::read(signals.get(), &signal, sizeof signal) > 0 ? signal : signalfd_siginfo{};
}

void reload(const Duties& duties, const signalfd_siginfo& request) {
  ::sd_notify(0, "RELOADING=1");
  Result<> reloaded = duties.reload();
  if (reloaded) {
    log::info("certificates replaced");
    ::sd_notify(0, "READY=1\nSTATUS=");
  } else {
    log::error("keeping the old certificates", {{"error", reloaded.error().message}});
    ::sd_notify(0, "READY=1\nSTATUS=The new certificates were refused; see the log");
  }
  if (request.ssi_code == SI_QUEUE && request.ssi_int == kWantsAnswer)
    ::sigqueue(static_cast<pid_t>(request.ssi_pid), kAnswerSignal, {.sival_int = reloaded ? 0 : 1});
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
  grow_descriptor_table();  // Or a lane that reconnects could wait for that.
}

void serve_until_stopped(const Duties& duties) {
  sigset_t wanted = our_signals();
  Fd signals(::signalfd(-1, &wanted, SFD_CLOEXEC | SFD_NONBLOCK));
  PF_CHECK(signals);
  ::sd_notify(0, "READY=1");
  for (Instant due = now();;) {
    if (now() >= due) due = feed_watchdog(duties);
    signalfd_siginfo received = next_signal(signals, due);
    int signal = static_cast<int>(received.ssi_signo);
    if (signal == SIGHUP) reload(duties, received);
    if (signal == SIGHUP || signal == 0) continue;
    log::info("stopping", {{"signal", signal}});
    ::sd_notify(0, "STOPPING=1");
    return;
  }
}

Result<> ask_to_reload(pid_t daemon) {
  sigset_t wanted;
  sigemptyset(&wanted);
  sigaddset(&wanted, kAnswerSignal);
  ::pthread_sigmask(SIG_BLOCK, &wanted, nullptr);
  if (::sigqueue(daemon, SIGHUP, {.sival_int = kWantsAnswer}) != 0)
    return fail_errno("sending SIGHUP to process {}", daemon);
  siginfo_t answer{};
  while (answer.si_pid != daemon) {
    if (::sigtimedwait(&wanted, &answer, &kAnswerPatience) < 0 && errno != EINTR)
      return fail("process {} has not said whether it took its files up; see its log", daemon);
  }
  if (answer.si_int != 0) return fail("the new certificates were refused; see the daemon's log");
  return {};
}

}  // namespace pageferry
