#pragma once

#include "fleet/host.h"

// How the times in an intent pass from one planner's clock to the next one's. Both go by how long
// the witnesses have been up, which no setting of a clock changes. `unix_ms` is the caller's wall
// time at `now`.
namespace pageferry::fleet {

// Call it for each new version.
void note_clock(v1::Intent& intent, const Hosts& hosts, Instant now, int64_t unix_ms);

// Returns whether it has changed the intent's times. It leaves them if it cannot compare the
// clocks.
bool convert_to_own_clock(v1::Intent& intent, const Hosts& hosts, Instant now, int64_t unix_ms);

}  // namespace pageferry::fleet
