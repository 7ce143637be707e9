#pragma once

#include <string>
#include <vector>

#include "daemon/fleet_tls.h"
#include "fleet/policy.h"

namespace pageferry::fleet {

// A planner's configuration. Each member is the TOML key or table of the same name.
struct PlannerConfig {
  std::string cell;
  std::string log_level = "info";
  std::string listen = "0.0.0.0";
  uint16_t port = kPlannerPort;
  uint16_t fleetlock_port = kPlannerPort + 1;

  TlsFiles tls = {"/etc/pageferry/ca.crt", "/etc/pageferry/planner.crt",
                  "/etc/pageferry/planner.key"};

  struct Etcd : TlsFiles {
    std::vector<std::string> members;
  } etcd = {{"/etc/pageferry/etcd/ca.crt", "/etc/pageferry/etcd/client.crt",
             "/etc/pageferry/etcd/client.key"}};

  Policy limits;

  struct Nova {
    // With a credential, Nova moves all of the cell's domains, and hears of every cordon. There is
    // no gain in speed to measure. It is off because only an administrator of that OpenStack can
    // make one. Set it wherever Nova runs the hosts. See
    // journal/decisions/draining-through-nova.md.
    std::filesystem::path credential;
  } nova;

  struct Metrics {
    // Where Prometheus can scrape them. The alerts on a cell need it, and there is no gain in speed
    // to measure. It is off because the port has no TLS and asks nobody who they are. Set it, to an
    // address that only Prometheus reaches, on any planner in production. See
    // journal/decisions/metrics-and-reports.md.
    std::string listen;
  } metrics;
};

Result<PlannerConfig> load_planner_config(const std::filesystem::path& file);

}  // namespace pageferry::fleet
