#pragma once

#include "pageferry/v1/fleet.pb.h"

// An intent that 7d03e6b5 has stored says in a sentence what later ones say in an enum. Only this
// reads those sentences, which can no longer change.
namespace pageferry::fleet {

// Sets its rollout's `cause`, unless the planner that changed it last has.
void fill_in_cause(v1::Intent& intent);

}  // namespace pageferry::fleet
