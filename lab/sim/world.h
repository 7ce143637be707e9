#pragma once

#include <functional>

#include "sim/network.h"
#include "sim/stopwatch.h"
#include "sim/tenants.h"

namespace pageferry::sim {

// What every part of a run can reach.
struct World {
  World(const Plan& its_plan, bool tracing) : plan(its_plan), timeline(plan.seed, tracing) {}

  const Plan& plan;
  Timeline timeline;
  Dice dice{guest::derive(plan.seed, 1)};
  Scheduler scheduler{timeline, dice, plan};
  Pace pace{timeline, plan};
  Network network{timeline, dice, pace, plan};
  Tenants tenants{timeline, dice, pace, plan};

  // Hears of the stage that each call leaves a core in.
  std::function<void(size_t vm, const Record& record)> after_call;
  Stopwatch* stopwatch = nullptr;
};

}  // namespace pageferry::sim
