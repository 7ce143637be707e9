#pragma once

#include "agent/dry_run/sampler.h"
#include "agent/host/host.h"
#include "core/handover/ledger.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// Says what the migration of `record` would do, and changes nothing on either host. It takes a
// little longer than `sample_time`. A destination that would not take the VM is no error: the
// prediction lists that as an obstacle.
Result<v1::Prediction> predict(Host& host, const Record& record, const Vm& vm, Duration sample_time,
                               const Rest& rest);

// For a domain that is not attached. It has only the sizes, the link and the destination's answer.
v1::Prediction predict_fit(Host& host, const Record& record, const v1::Vm& domain,
                           const std::function<bool()>& is_wanted);

}  // namespace pageferry
