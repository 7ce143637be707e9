#include "agent/observing/timeline.h"

#include <algorithm>
#include <ranges>

namespace pageferry {

void extend(Timeline& timeline, v1::Sample sample) {
  if (!timeline.empty() && timeline.rbegin()->time_ns() >= sample.time_ns()) timeline.RemoveLast();
  timeline.Add(std::move(sample));
  if (timeline.size() <= kMaxSamples) return;
  auto gap_without = [&](int i) { return timeline[i + 1].time_ns() - timeline[i - 1].time_ns(); };
  timeline.DeleteSubrange(std::ranges::min(std::views::iota(1, kMaxSamples), {}, gap_without), 1);
}

}  // namespace pageferry
