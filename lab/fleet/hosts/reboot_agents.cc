#include "fleet/hosts/reboot_agents.h"

#include <httplib.h>

#include "daemon/fleet_tls.h"

namespace pageferry::hosts {

std::future<bool> RebootAgents::ask(const std::string& host, const std::string& path) {
  return std::async(std::launch::async, &RebootAgents::post, this, host, path);
}

bool RebootAgents::post(const std::string& host, const std::string& path) {
  size_t planner = active_;
  httplib::SSLClient client(planners_[planner], kPlannerPort + 1, pki_ / (host + ".crt"),
                            pki_ / (host + ".key"));
  client.set_ca_cert_path(pki_ / "ca.crt");
  client.set_tcp_nodelay(true);
  httplib::Result answer =
      client.Post(path, {{"fleet-lock-protocol", "true"}},
                  R"({"client_params": {"id": "any", "group": "default"}})", "application/json");
  if (!answer || answer->status == 503) active_ = (planner + 1) % planners_.size();
  return answer && answer->status / 100 == 2;
}

}  // namespace pageferry::hosts
