#pragma once

#include <memory>
#include <thread>

#include "agent/api/control.h"
#include "agent/config/config.h"
#include "agent/membership/disk_store.h"
#include "daemon/fleet_tls.h"
#include "os/thread.h"
#include "os/wait.h"

namespace pageferry {

class Uplink;

// Keeps this host in touch with its cell's planner, on a thread of its own, until it is destroyed.
class FleetMember {
 public:
  // Fails if start() would. It calls nobody.
  static Result<> check(const Config& config);
  // Returns null if `config` names no planner. `control` must outlive the member.
  static Result<std::unique_ptr<FleetMember>> start(const Config& config, Control& control);
  ~FleetMember();

  // They are used from the next call to a planner.
  Result<> replace_certificates(const Credentials& credentials);

 private:
  using Channels = std::vector<std::shared_ptr<grpc::Channel>>;

  FleetMember(const Config& config, Control& control, const std::string& boot_id);

  void run(std::stop_token stop);

  const Config::Fleet config_;
  const std::filesystem::path vmm_socket_;
  Control& control_;
  Synchronized<Channels> fresh_channels_;
  EventFd bell_;
  DiskStore store_;
  std::unique_ptr<Uplink> uplink_;
  std::jthread thread_;
};

}  // namespace pageferry
