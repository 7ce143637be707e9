#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "agent/config/config.h"
#include "agent/host/records/acquaintances.h"
#include "agent/host/records/boot_notes.h"
#include "agent/host/records/departures.h"
#include "agent/host/records/history.h"
#include "agent/host/resources/host_facts.h"
#include "agent/host/resources/metrics.h"
#include "agent/host/resources/promised_room.h"
#include "agent/host/resources/spare_memory.h"
#include "agent/host/resources/system_runtime.h"
#include "agent/host/vmms/launcher.h"
#include "agent/host/vmms/launches.h"
#include "agent/host/vmms/left_paused.h"
#include "agent/host/vmms/vm_registry.h"
#include "base/synchronized.h"
#include "core/handover/ending.h"
#include "driver/host.h"
#include "memory/huge_reserve.h"
#include "net/tls_context.h"
#include "os/aging.h"
#include "os/thread.h"
#include "os/watchdog.h"

namespace pageferry {

// What all of an agent's migrations share.
struct Host {
  // The ticket that a VMM has in a migration. It may wait for libvirtd.
  using TicketOf = std::function<Result<Ticket>(const VmmSession&, const Record&)>;
  // As Authenticator::namesake_of().
  using NamesakeOf = std::function<Namesake(const std::string&, const Record&, bool)>;
  // As Authenticator::is_job_over().
  using IsJobOver =
      std::function<Result<bool>(const VmmSession&, Role, const std::function<bool()>&)>;
  // As Authenticator::sign_arrival().
  using SignArrival = std::function<Result<>(const VmmSession&)>;

  Host(const Config& configuration, std::optional<TlsContext> identity,
       VmRegistry::Authenticate authenticate, TicketOf find_ticket, NamesakeOf find_namesake,
       IsJobOver ask_of_job, SignArrival sign)
      : config(configuration),
        tls(std::move(identity)),
        history(History::open(config.state_dir, History::kKeptEnded,
                              config.local.vmm_socket.native() + ".shown",
                              [this](const v1::Migration& ended) { metrics.count_ending(ended); })),
        vms(std::move(authenticate), owners_in(config)),
        ticket_of(std::move(find_ticket)),
        namesake_of(std::move(find_namesake)),
        is_job_over(std::move(ask_of_job)),
        sign_arrival(std::move(sign)) {}

  static std::vector<uid_t> owners_in(const Config& config) {
    std::vector<uid_t> users;
    for (const Config::Owner& owner : config.local.vm_owners) users.push_back(owner.user);
    return users;
  }

  std::vector<std::string> open_arrivals() const {
    std::vector<std::string> ids;
    for (const v1::Migration& past : history->all()) {
      if (past.role() == v1::ROLE_DESTINATION && past.outcome() == v1::OUTCOME_UNSPECIFIED &&
          past.boot_id() == boot_id)
        ids.push_back(past.id());
    }
    return ids;
  }

  // Beside others that share the memory's bandwidth.
  static constexpr Rate kComparingPerThread{3e9};

  Settings settings() const {
    return {config.link.silence,
            config.migration.max_blackout,
            config.migration.long_first_pass,
            config.migration.peer_timeout,
            config.migration.pause_timeout,
            config.migration.tag_memory,
            config.lending,
            kComparingPerThread * std::max(hash_threads(), 1U)};
  }
  const TlsContext* tls_context() const { return tls ? &*tls : nullptr; }

  // With few cores, realtime lanes could take all of them. That does no harm if an operator has set
  // them aside for the agent, and the host has as many others.
  bool realtime() const {
    bool has_own_cores = !config.threads.cpus.empty() && 2 * usable_cores() <= online_cores();
    return config.threads.realtime && (usable_cores() >= 8 || has_own_cores);
  }
  // Some cores are left to the lanes, which the pool's realtime threads would otherwise hold up.
  unsigned hash_threads() const {
    return std::min(config.threads.hashing, usable_cores() - usable_cores() / 4);
  }

  const Config config;
  const std::optional<TlsContext> tls;
  const std::string boot_id = read_boot_id(config.fleet.boot_id_file);
  const Instant reattached_by = now() + config.local.reattach_time;
  const std::unique_ptr<History> history;
  LeftPaused left_paused{*history};
  VmRegistry vms;
  // The VMMs and keepers that every migration of their VM's name has been told of.
  Synchronized<std::vector<vmm::PresenceId>> vmms_told_of;
  const TicketOf ticket_of;
  const NamesakeOf namesake_of;
  const IsJobOver is_job_over;
  const SignArrival sign_arrival;
  Launcher launcher{config.launcher.command, config.local.vmm_socket};
  Launches launches{vms, launcher, config.launcher.timeout, config.migration.peer_timeout,
                    reattached_by};
  Departures departures{config.local.vmm_socket, config.state_dir, boot_id};
  // The ids of the questions for a VM's whereabouts that this agent has open.
  mutable Synchronized<std::vector<MigrationId>> own_questions;
  Acquaintances acquaintances{config.local.vmm_socket};
  SpareMemory spare_memory;
  HugeReserve huge_reserve;
  PromisedRoom promised_room;
  // The ids of the arrivals that the last agent left open, and that this one has yet to pick up.
  Synchronized<std::vector<std::string>> earlier_arrivals{open_arrivals()};
  Metrics metrics;
  std::atomic<bool> is_stopping = false;
  mutable Watchdog watchdog;
  std::atomic<Instant> next_warm_up;  // When a new lane may next send its fillers.
  Fd pagemap;                         // The agent's own.

  // A lane that is idle wakes for each heartbeat. One that gets no core would pass for cut off.
  Aging aging{settings().heartbeat() * 3 / 2, realtime()};
  SystemRuntime runtime{realtime()};
  driver::Host driver{runtime,
                      {.settings = settings(),
                       .rate = config.link.rate,
                       .max_rate = config.link.max_rate,
                       .bulk_ahead = config.link.bulk_ahead,
                       .contended_share = config.link.contended_percent / 100.0,
                       .urgent_lanes = config.link.urgent_lanes,
                       .bulk_lanes = config.link.bulk_lanes,
                       .hash_threads = hash_threads(),
                       .kept_events = kKeptEvents,
                       .reattached_by = reattached_by}};

  BootNotes boot_notes{is_stopping};
};

}  // namespace pageferry
