#include "agent/config.h"

#include "agent/config_reader.h"
#include "base/limits.h"

namespace pageferry {
namespace {

void read_keys(ConfigReader& in, Config& config) {
  in.path("state_dir", config.state_dir);
  in.choice("log_level", config.log_level, {"debug", "info", "warn", "error"});

  in.path("local.api_socket", config.local.api_socket);
  in.path("local.vmm_socket", config.local.vmm_socket);
  in.users("local.api_users", config.local.api_users);
  in.users("local.vmm_users", config.local.vmm_users);

  in.text("link.listen", config.link.listen);
  in.number("link.urgent_port", config.link.urgent_port, 1, 65535);
  in.number("link.bulk_port", config.link.bulk_port, 1, 65535);
  in.number("link.urgent_dscp", config.link.urgent_dscp, 0, 63);
  in.number("link.bulk_dscp", config.link.bulk_dscp, 0, 63);
  in.rate("link.rate", config.link.rate, Rate::gbit(0.01), Rate::gbit(1000));
  in.size("link.bulk_ahead", config.link.bulk_ahead, 260 * kKiB, 64 * kMiB);
  in.number("link.urgent_lanes", config.link.urgent_lanes, 1, kMaxLanesPerChannel);
  in.number("link.bulk_lanes", config.link.bulk_lanes, 1, kMaxLanesPerChannel);
  in.time("link.silence", config.link.silence, 10ms, 1min);

  in.path("tls.ca", config.tls->ca);
  in.path("tls.certificate", config.tls->certificate);
  in.path("tls.key", config.tls->key);

  in.time("migration.max_blackout", config.migration.max_blackout, 0s, 1min);
  in.time("migration.peer_timeout", config.migration.peer_timeout, 100ms, 24h);
  in.time("migration.pause_timeout", config.migration.pause_timeout, 10ms, 24h);

  in.number("lending.budget_percent", config.lending.budget_percent, 0, 100);
  in.size("lending.least_budget", config.lending.least_budget, 0, 1024 * kGiB);
  in.number("lending.mappings", config.lending.mappings, 1, 1 << 20);

  in.words("launcher.command", config.launcher.command);
  in.time("launcher.timeout", config.launcher.timeout, 10ms, 1h);

  in.cpus("threads.cpus", config.threads.cpus);
  in.flag("threads.realtime", config.threads.realtime);
}

void require_different(ConfigReader& in, bool different, std::string_view one,
                       std::string_view other) {
  if (different) return;
  if (!in.has(one)) std::swap(one, other);
  in.reject(one, fmt::format("must differ from {}", other));
}

}  // namespace

Result<Config> load_config(const std::filesystem::path& file) {
  ConfigReader in = PF_TRY(ConfigReader::open(file));
  Config config;
  read_keys(in, config);
  require_different(in, config.link.bulk_port != config.link.urgent_port, "link.bulk_port",
                    "link.urgent_port");
  require_different(in, config.local.vmm_socket != config.local.api_socket, "local.vmm_socket",
                    "local.api_socket");
  PF_TRY(in.finish());
  return config;
}

}  // namespace pageferry
