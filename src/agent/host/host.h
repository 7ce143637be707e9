#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "agent/config/config.h"
#include "agent/host/history.h"
#include "agent/host/metrics.h"
#include "agent/host/vm_registry.h"
#include "core/link/intake.h"
#include "core/link/link_scheduler.h"
#include "core/settings.h"
#include "net/tls_context.h"
#include "os/thread.h"
#include "os/watchdog.h"

namespace pageferry {

// What all of an agent's migrations share.
struct Host {
  Host(const Config& configuration, std::optional<TlsContext> identity)
      : config(configuration),
        tls(std::move(identity)),
        history(History::open(config.state_dir)),
        link(config.link.rate, config.link.bulk_ahead) {}

  Settings settings() const {
    return {config.link.silence, config.migration.max_blackout, config.migration.peer_timeout,
            config.migration.pause_timeout, config.lending};
  }
  Settings settings_for(const VmmSession& leaving) const {
    Settings result = settings();
    // All of such a VM has to be compared after the pause, which no short blackout has time for.
    if (leaving.untracked_writes() && !leaving.has_dirty_log()) result.max_blackout = {};
    return result;
  }
  const TlsContext* tls_context() const { return tls ? &*tls : nullptr; }

  // With few cores, realtime lanes could take all of them.
  bool realtime() const { return config.threads.realtime && usable_cores() >= 8; }

  const Config config;
  const std::optional<TlsContext> tls;
  const Instant reattached_by = now() + config.local.reattach_time;
  const std::unique_ptr<History> history;
  VmRegistry vms;
  Metrics metrics;
  mutable Watchdog watchdog;
  Fd pagemap;  // The agent's own.

  std::mutex link_mutex;  // Covers the link and every Source.
  LinkScheduler link;
  Synchronized<Intake> intake;  // It calls Destinations, so take it before their locks.
};

}  // namespace pageferry
