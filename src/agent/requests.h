#pragma once

#include <optional>

#include "core/handover/ledger.h"
#include "pageferry/v1/agent.pb.h"

// Checks what an operator has asked for, and puts it into the core's terms.
namespace pageferry {

// With a fresh id and key.
Result<Record> record_for(const v1::MigrateRequest& request);
// Zero is no cap.
Result<std::optional<Rate>> cap_for(double gbit);

}  // namespace pageferry
