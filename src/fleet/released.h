#pragma once

#include "pageferry/v1/fleet.pb.h"

// Agents and planners of 7d03e6b5 say in sentences what later ones say in enums. Only these
// functions read those sentences, which can no longer change.
namespace pageferry::fleet {

// Sets its `standstill`, unless its agent has.
void fill_in_standstill(v1::Migration& migration);
// Sets its rollout's `cause`, unless the planner that changed it last has.
void fill_in_cause(v1::Intent& intent);

}  // namespace pageferry::fleet
