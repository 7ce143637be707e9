#pragma once

#include "daemon/gauges.h"
#include "fleet/planner/office.h"

namespace pageferry::fleet {

// What a planner answers to a scrape; docs/metrics.md lists it. Only the active one knows its cell.
void describe_cell(const std::string& name, Office& office, Gauges& gauges);

}  // namespace pageferry::fleet
