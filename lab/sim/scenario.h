#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "sim/plan.h"

// The benchmark's scenario files, played on virtual time with measured costs.
namespace pageferry::sim {

// `memory` replaces that of each VM. What the simulator cannot play is refused, with the reason.
Result<Plan> read_scenario(const std::filesystem::path& file, std::optional<uint64_t> memory,
                           uint64_t seed);

// Returns a report in JSON, whose fields mean what they do in the benchmark's.
std::string play_scenario(const Plan& plan, bool tracing);

}  // namespace pageferry::sim
