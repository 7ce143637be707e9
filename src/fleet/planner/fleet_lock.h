#pragma once

#include <memory>
#include <thread>

#include "fleet/planner/leader.h"
#include "fleet/planner/nova/api.h"

namespace httplib {
class SSLServer;
}

namespace pageferry::fleet {

// Serves the FleetLock protocol over HTTPS until it is destroyed. A caller must have a host's
// certificate, and speaks for that host alone, whatever id it sends. Two paths are our own: one for
// the packaged reboot agent, and one by which a host has Nova force-complete a move.
class FleetLock {
 public:
  // `leader` and `nova`, which may be null, must outlive the server.
  static Result<std::unique_ptr<FleetLock>> start(const PlannerConfig& config,
                                                  const Credentials& credentials, Leader& leader,
                                                  nova::Api* nova);
  ~FleetLock();

 private:
  explicit FleetLock(std::unique_ptr<httplib::SSLServer> server);

  std::unique_ptr<httplib::SSLServer> server_;
  std::jthread thread_;
};

}  // namespace pageferry::fleet
