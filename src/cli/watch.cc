#include "cli/watch.h"

#include <algorithm>
#include <csignal>

#include "cli/text.h"
#include "os/wait.h"

namespace pageferry::cli {
namespace {

using enum ExitCode;

constexpr Duration kInterval = 100ms;
constexpr Duration kCallTimeout = 1s;

sigset_t interrupt() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  return signals;
}

// A restarted agent counts from zero again, and may begin precopy anew.
v1::Migration advance(const v1::Migration& shown, v1::Migration next) {
  next.set_phase(std::max(next.phase(), shown.phase()));
  next.set_progress(std::max(next.progress(), shown.progress()));
  next.set_passes(std::max(next.passes(), shown.passes()));
  next.set_transferred_bytes(std::max(next.transferred_bytes(), shown.transferred_bytes()));
  next.set_total_s(std::max(next.total_s(), shown.total_s()));
  return next;
}

void mark_waiting(v1::Migration& migration, ExitCode why) {
  migration.set_waiting_for(why == kNoAgent ? "this host's agent to answer again"
                                            : "the VMM to reattach to this host's agent");
  migration.clear_awaits_turn();
  migration.clear_is_auditing();
  migration.clear_rate_gbit();
  migration.clear_time_left_s();
}

}  // namespace

void hold_interrupts() {
  sigset_t signals = interrupt();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool interrupted_within(Duration time) {
  sigset_t signals = interrupt();
  timespec timeout{.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
  return ::sigtimedwait(&signals, nullptr, &timeout) == SIGINT;
}

// This polls, because a stream from a stopped agent would only fall silent.
OrFailure<v1::Migration> watch(Client& client, v1::Migration migration, Duration patience,
                               Display& display) {
  Instant last_heard = now();
  // An order to libvirt may lead to several migrations. An agent that restarts may know only those.
  std::string id = migration.id();
  while (!has_ended(migration)) {
    display.show(migration);
    if (interrupted_within(kInterval)) {
      return give_up(
          kInterrupted,
          "stopped watching, but the migration goes on. Follow it with `pageferry status "
          "--watch {0}`, or stop it with `pageferry cancel {0}`",
          migration.id());
    }
    OrFailure<v1::Migration> next = client.status(id, kCallTimeout);
    if (!next && next.error().code == kNotFound) id = migration.id();
    if (next) {
      // An agent knows the phase only once the VMM is back.
      if (next->phase() != v1::PHASE_UNSPECIFIED) last_heard = now();
      migration = advance(migration, *next);
      if (next->phase() != v1::PHASE_UNSPECIFIED || now() - last_heard <= patience) continue;
      return give_up(kNotFound, "lost track of migration {}, which waits for {}", migration.id(),
                     next->waiting_for());
    }
    auto [code, message] = next.error();
    if ((code != kNoAgent && code != kNotFound) || now() - last_heard > patience) {
      return give_up(code, "lost track of migration {}, which may still be under way: {}",
                     migration.id(), message);
    }
    mark_waiting(migration, code);
  }
  return migration;
}

}  // namespace pageferry::cli
