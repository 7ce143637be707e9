#pragma once

#include <algorithm>

#include "base/units.h"
#include "pageferry/v1/recording.pb.h"

namespace pageferry {

using Timeline = google::protobuf::RepeatedPtrField<v1::Sample>;

inline constexpr int kMaxSamples = 200;

// A recording has no negative times.
inline uint64_t to_ns(Duration time) { return std::max<int64_t>(time.count(), 0); }

// Adds the latest sample. A full timeline gives up the one that leaves the smallest gap, so those
// that stay are about evenly spread, and include the first and the last.
void extend(Timeline& timeline, v1::Sample sample);

}  // namespace pageferry
