#include "link/packets/received.h"

#include <algorithm>
#include <iterator>

namespace pageferry::link {

uint64_t Received::add(uint32_t sequence, uint64_t bytes) {
  int64_t start = next_ + static_cast<int32_t>(sequence - next());
  int64_t end = start + static_cast<int64_t>(bytes);
  start = std::max(start, next_);
  if (end <= start) return 0;

  int64_t known = 0;
  auto run = beyond_.upper_bound(end);
  while (run != beyond_.begin() && std::prev(run)->second >= start) {
    --run;
    start = std::min(start, run->first);
    end = std::max(end, run->second);
    known += run->second - run->first;
    run = beyond_.erase(run);
  }
  if (start == next_) {
    next_ = end;
  } else {
    beyond_.emplace(start, end);
  }
  return end - start - known;
}

}  // namespace pageferry::link
