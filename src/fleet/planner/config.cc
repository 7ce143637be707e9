#include "fleet/planner/config.h"

#include "base/limits.h"
#include "daemon/config_reader.h"

namespace pageferry::fleet {

Result<PlannerConfig> load_planner_config(const std::filesystem::path& file) {
  ConfigReader in = PF_TRY(ConfigReader::open(file));
  PlannerConfig config;
  in.text("cell", config.cell);
  in.choice("log_level", config.log_level, {"debug", "info", "warn", "error"});
  in.text("listen", config.listen);
  in.number("port", config.port, 1, 65535);
  in.number("fleetlock_port", config.fleetlock_port, 1, 65535);

  in.path("tls.ca", config.tls.ca);
  in.path("tls.certificate", config.tls.certificate);
  in.path("tls.key", config.tls.key);
  in.path("tls.crl", config.tls.crl);

  in.addresses("etcd.members", config.etcd.members);
  in.path("etcd.ca", config.etcd.ca);
  in.path("etcd.certificate", config.etcd.certificate);
  in.path("etcd.key", config.etcd.key);

  Policy& limits = config.limits;
  in.number("limits.moves_per_link", limits.moves_per_link, 1, kMaxMigrations);
  in.number("limits.big_moves_per_link", limits.big_moves_per_link, 1, kMaxMigrations);
  in.size("limits.big_vm", limits.big_vm, kMiB, kMaxVmBytes);
  in.text_or_none("limits.group_separators", limits.group_separators);
  in.number("limits.unplanned_reboots", limits.unplanned_reboots, 0, 10'000);
  in.path("nova.credential", config.nova.credential);
  in.number("nova.moves_per_host", limits.nova_moves_per_host, 1, kMaxMigrations);
  limits.asks_nova = !config.nova.credential.empty();
  in.address("metrics.listen", config.metrics.listen);
  PF_TRY(in.finish());

  if (config.cell.empty() || config.etcd.members.empty()) {
    return fail(Error::Kind::kInvalid, "{} must set cell and etcd.members", file.native());
  }
  return config;
}

}  // namespace pageferry::fleet
