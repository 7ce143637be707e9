#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <string>
#include <vector>

namespace pageferry::hosts {

// Makes the FleetLock requests of simulated hosts, each on a new connection with its certificate.
class RebootAgents {
 public:
  RebootAgents(std::vector<std::string> planners, std::filesystem::path pki)
      : planners_(std::move(planners)), pki_(std::move(pki)) {}

  // Whether the active planner answers with any 2xx.
  std::future<bool> ask(const std::string& host, const std::string& path);

 private:
  bool post(const std::string& host, const std::string& path);

  const std::vector<std::string> planners_;
  const std::filesystem::path pki_;
  std::atomic<size_t> active_ = 0;
};

}  // namespace pageferry::hosts
