#pragma once

#include <vector>

#include "agent/config/config.h"

namespace pageferry {

// Confines the calling thread, and those that it starts, to these cores. None means all.
Result<> keep_to(const std::vector<unsigned>& cpus);

// All that an agent's start would check of a configuration that has been read, but for its
// certificates and for what an agent that runs has taken. It changes nothing.
Result<> check_startable(const Config& config);

// The rest, for the agent that has started with `present`: fails if another process has the ports
// or the state directory of `next`.
Result<> check_restartable(const Config& next, const Config& present);

}  // namespace pageferry
