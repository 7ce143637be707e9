#pragma once

#include "pageferry/v1/recording.pb.h"

namespace pageferry {

// Splits the blackout into the steps that it waited for. Either half of `facts` may be missing or
// unfinished, and neither need be true: whatever they hold, the steps add up to the whole.
v1::CriticalPath critical_path(const v1::Facts& facts);

}  // namespace pageferry
