#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/units.h"
#include "fleet/hosts/links.h"
#include "fleet/hosts/reboot_agents.h"

namespace pageferry::hosts {

// What the simulated hosts of one cell share. One thread runs them all.
struct World {
  // Adds a line to the record, whose format is in checker.py.
  void note(std::string_view host, std::string_view event, std::string_view vm = "") const {
    double time = to_seconds(std::chrono::system_clock::now().time_since_epoch());
    fmt::print(record, "{:.3f} {} {} {}\n", time, host, event, vm);
  }

  std::string cell;
  std::vector<std::string> planners;
  std::filesystem::path pki;
  double speedup = 1;
  std::FILE* record = nullptr;

  std::map<std::string, Host*> hosts;
  uint64_t migrations = 0;
  Links links{speedup};
  RebootAgents reboot_agents{planners, pki};
};

}  // namespace pageferry::hosts
