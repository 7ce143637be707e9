#pragma once

#include "daemon/gauges.h"
#include "fleet/planner/leader.h"

namespace pageferry::fleet {

// What a planner answers to a scrape; docs/metrics.md lists it. Only the active one knows its cell.
void describe_cell(const std::string& name, Leader& leader, Gauges& gauges);

}  // namespace pageferry::fleet
