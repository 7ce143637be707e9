#pragma once

#include "base/units.h"

// The times that agents and planners must agree on. docs/fleet.md shows how they fence a planner.
namespace pageferry {

// An agent reports at least this often, and is answered about as often.
inline constexpr Duration kReportInterval = 1s;
// Either side gives the other up after this long without a word.
inline constexpr Duration kFleetSilence = 3s;
// A host takes VMs for this long after writing a report that a planner lets it stay open for.
inline constexpr Duration kOpenTime = kFleetSilence;
// Orders are void this long after the report that they answer was written.
inline constexpr Duration kOrderLife = 2s;
// A planner's lease in etcd. It gives orders only while at least kOrderLife of it is left.
inline constexpr Duration kPlannerLease = 4s;
// An operator's order is void this long after its ticket was given, by when its command has given
// up.
inline constexpr Duration kTicketLife = 5s;
inline constexpr const char* kTicketKey = "pageferry-ticket-bin";
// An agent tells each new planner how this many of its latest moves ended, and of some older
// losses.
inline constexpr size_t kRetoldEndings = 64;

}  // namespace pageferry
