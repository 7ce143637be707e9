#pragma once

#include "core/migration/observation.h"
#include "pageferry/v1/recording.pb.h"

namespace pageferry {

using PassList = google::protobuf::RepeatedPtrField<v1::Pass>;
using StepList = google::protobuf::RepeatedPtrField<v1::Step>;

// The passes and the steps of the blackout that one side has seen, after those that an agent before
// this one recorded. Earlier passes make way for later ones.
PassList list_passes(const Observation& seen, const PassList& earlier);
StepList list_steps(const Observation& seen, const StepList& earlier);

}  // namespace pageferry
