#pragma once

#include <memory>
#include <thread>

#include "fleet/planner/leader.h"

namespace httplib {
class SSLServer;
}

namespace pageferry::fleet {

// Serves the FleetLock protocol over HTTPS until it is destroyed. A caller must have a host's
// certificate, and speaks for that host alone, whatever id it sends.
class FleetLock {
 public:
  // `leader` must outlive the server.
  static Result<std::unique_ptr<FleetLock>> start(const PlannerConfig& config,
                                                  const Credentials& credentials, Leader& leader);
  ~FleetLock();

 private:
  explicit FleetLock(std::unique_ptr<httplib::SSLServer> server);

  std::unique_ptr<httplib::SSLServer> server_;
  std::jthread thread_;
};

}  // namespace pageferry::fleet
