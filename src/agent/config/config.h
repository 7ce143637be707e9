#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "agent/config/link_rate.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "base/vm_spec.h"
#include "core/settings.h"
#include "daemon/tls_files.h"
#include "net/tcp_socket.h"

namespace pageferry {

// The agent's configuration. Each member is the TOML key of the same name, and each nested struct
// is a table. Sizes, times and rates are strings with units.
struct Config {
  std::filesystem::path state_dir = "/var/lib/pageferry";
  std::string log_level = "info";

  // Written "vms:user". That user's VMMs may stand for the VMs that match, as in fnmatch(3).
  struct Owner {
    std::string vms;
    uid_t user = 0;
  };

  struct Local {
    std::filesystem::path api_socket = "/run/pageferry/api.sock";
    std::filesystem::path vmm_socket = "/run/pageferry/vmm.sock";
    // Who may connect, by name or number, besides root and the agent's own user.
    std::vector<uid_t> api_users;
    std::vector<uid_t> vmm_users;
    std::vector<Owner> vm_owners;
    // For this long after it starts, an agent expects the VMMs of its predecessor to come back.
    Duration reattach_time = 1s;
  } local;

  struct Link {
    std::string listen = "0.0.0.0";
    uint16_t urgent_port = 7420;
    uint16_t bulk_port = 7421;
    uint8_t urgent_dscp = 46;
    uint8_t bulk_dscp = 8;
    // The first of these that the host permits is used.
    std::vector<std::string> congestion_control = {"bbr", "cubic"};
    // What the link can carry, in TCP payload. A file without it gets that of the interface.
    Rate rate = kUsualLinkRate;
    // A cap on all that this host sends, until an operator sets another. Zero is none.
    // It leaves room for others' traffic, by how much was not measured. It is off because a move
    // then takes longer, and may not converge. Set it if the link is shared and its other users
    // suffer. journal/decisions/grants.md has what a host yields without it.
    Rate max_rate;
    // What this host takes of `rate` while others keep the link's queue full.
    unsigned contended_percent = 50;
    // The most bulk that may be queued on the link ahead of a fault.
    uint64_t bulk_ahead = 512 * kKiB;
    // Connections for each migration, from 1 to 8.
    unsigned urgent_lanes = 8;
    unsigned bulk_lanes = 8;
    // A silent lane is noticed within this time.
    Duration silence = 250ms;

    TcpOptions tcp(Channel channel) const {
      return {channel == Channel::kUrgent ? urgent_dscp : bulk_dscp, congestion_control,
              Settings{.silence = silence}.heartbeat()};
    }
  } link;

  // Unset only by the flag --insecure-no-tls.
  std::optional<TlsFiles> tls = TlsFiles{};

  struct Migration {
    // The hosts that may send VMs here, as patterns of fnmatch(3).
    std::vector<std::string> sources;
    // A VM that can be copied whole in a pause this long needs no postcopy.
    Duration max_blackout = 40ms;
    Duration long_first_pass = Settings().long_first_pass;
    // For each leaving VM's tags. Those that do not fit are asked for.
    uint64_t tag_memory = Settings().tag_memory;
    // Before the handover, a migration fails when the other host is out of reach for this long.
    Duration peer_timeout = 15s;
    // Before the handover, it also fails when the VM has been paused for this long.
    Duration pause_timeout = 5s;
  } migration;

  Settings::Lending lending;

  struct Launcher {
    // Starts the VMM for a VM that none is waiting for. Empty: there is no launcher.
    // With one, nobody has to start a VMM before each move, and there is no gain in speed to
    // measure. It is off because only the host's operator knows how to start one, and any host in
    // `migration.sources` can have it run. Set it for drains without libvirt, as the packaged file
    // does. See journal/decisions/packaging.md.
    std::vector<std::string> command;
    Duration timeout = 30s;
  } launcher;

  struct Libvirt {
    // Where libvirtd keeps the state of its running domains.
    std::filesystem::path run_dir = "/run/libvirt/qemu";
    // Has libvirt move a domain, and waits for that. Empty: only libvirt's own clients move them.
    // With one, `migrate`, `drain` and `rollout` move domains too, and there is no gain in speed to
    // measure. It is off because whatever manages libvirt, such as Nova, would not know of those
    // moves. Set it if nothing else places domains. See journal/decisions/libvirt-drains.md.
    std::vector<std::string> migrate_command;
    // Has a domain's manager order postcopy. It gets the domain's UUID as its last argument, when
    // precopy has done what it can and the move permits postcopy. Empty: the manager chooses when.
    // With one, a guest that outruns the link moves without being slowed, and no timer has to be
    // guessed. It is off because only the operator knows who manages the domains, and an order
    // behind that manager's back has run a VM twice. Set it wherever moves permit postcopy. See
    // journal/decisions/postcopy-by-the-managers-order.md.
    std::vector<std::string> postcopy_command;
    // The command is not run while postcopy would take longer, and the guest is slowed meanwhile.
    // That gains what a cap does for other VMs, and is off for the same reason: see
    // MigrateRequest.postcopy_cap. Set it if guests' queries matter more than their heaviest
    // writers. See journal/decisions/settings-for-domains.md.
    std::optional<Duration> max_postcopy;
    // One move in so many is made as with --verify, and 0 is none. That finds a dirty log which
    // misses writes. It is off because such a move has a postcopy as long as it takes to hash the
    // VM, which was not measured by itself. Set it when a QEMU, a kernel or a device is new to the
    // fleet. See journal/decisions/settings-for-domains.md.
    unsigned verify_one_in = 0;
    // With "nova", an unset postcopy_command has the planners ask Nova, and domains arrive unless
    // the host has been granted a reboot. There is no gain in speed to measure. It is off because a
    // cordon then holds only if the planners disable the host in Nova. Set it if they have
    // nova.credential. See journal/decisions/draining-through-nova.md.
    std::string manager = "none";

    bool can_order_postcopy() const { return !postcopy_command.empty() || manager == "nova"; }
  } libvirt;

  struct Threads {
    // The cores that the agent may use, as in "0-3,8". Empty: any.
    // It keeps the agent off the cores of vCPUs. With the agents on half of the cores, a blackout
    // fell from 21.7 ms to 12.8 ms, but the slowest fault rose from 57 ms to 84 ms. It is off for
    // that, and because only the operator knows which cores are free. Set it if vCPUs are pinned,
    // or `explain` blames a host's cores. See journal/measurements/blackout.md and
    // journal/decisions/priorities.md.
    std::vector<unsigned> cpus;
    // The threads that compare memory for all migrations. Up to three quarters of the cores.
    unsigned hashing = 8;
    // Whether threads that move memory run ahead of all ordinary threads, where that is permitted.
    bool realtime = true;
    // With `realtime`: while faults are served, idle cores sleep so lightly as to wake this fast.
    Duration wake_latency = 10us;
  } threads;

  struct Metrics {
    // Where Prometheus can scrape them, as "host" or "host:port". Empty: nowhere.
    // The alerts need it, and there is no gain in speed to measure. It is off because the port has
    // no TLS and asks nobody who they are. Set it, to an address that only Prometheus reaches, on
    // any host in production. See journal/decisions/metrics-and-reports.md.
    std::string listen;
  } metrics;

  struct Fleet {
    // The planners of this host's cell, as "host" or "host:port". Empty: it is in no fleet.
    // A fleet gives drains and rolling reboots. That has no gain to measure for one move. It is off
    // because it needs planners, and an etcd for them. Set it once those run. See
    // journal/decisions/fleet-state-and-fencing.md.
    std::vector<std::string> planners;
    std::string cell;
    std::string rack;
    // Where other hosts reach this one. Empty: at the name in its certificate.
    std::string address;
    // What VMs may have of each page size, as in "1536GiB:2MiB". Empty: what the kernel has.
    std::vector<RegionShape> memory;
    std::filesystem::path boot_id_file = "/proc/sys/kernel/random/boot_id";
  } fleet;

  // No key of its own: what the file says, but for [tls], which a reload reads again.
  std::map<std::string, std::string> written;
};

// An unknown key or a bad value is an error that names the file, the line and the key.
Result<Config> load_config(const std::filesystem::path& file);
// Reads only the two sockets' paths, so a mistake in another key does not hide a running agent.
Result<Config::Local> load_sockets(const std::filesystem::path& file);

}  // namespace pageferry
