#pragma once

#include <string>
#include <vector>

#include "guest/memory.h"
#include "guest/workload.h"

namespace pageferry::guest {

// The command line and the environment. README.md describes each option.
struct Options {
  Workload workload;
  Memory::Options memory;
  std::string name;
  std::string socket;
  std::string disk;
  std::string description;
  std::string truth_path;
  std::string control_path;
  std::vector<std::pair<std::string, std::string>> tripwires;
  size_t load_touches = 0;
  size_t state_bytes = 0;
  uint64_t ticket = 0;
  bool ignores_throttle = false;
  bool outlives_input = false;
};

// After --help, it exits.
Result<Options> parse_options(int argc, char** argv);

}  // namespace pageferry::guest
