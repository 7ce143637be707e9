#include "guest/throttle_meter.h"

#include <algorithm>
#include <utility>

#include "os/wait.h"

namespace pageferry::guest {

void ThrottleMeter::note_touch(size_t vcpu, uint64_t dirtied_bytes, Instant time) {
  Counts& counts = counts_[vcpu];
  if (dirtied_bytes != 0) counts.dirtied_bytes += dirtied_bytes;
  int64_t ms = time.time_since_epoch() / 1ms;
  if (std::exchange(counts.last_ms, ms) != ms) ++counts.busy_ms;
}

// The clock is read before the counts here, and after them in read(), so the time covers them.
void ThrottleMeter::start() {
  started_ = now();
  for (size_t i = 0; i < counts_.size(); ++i) {
    at_start_[i] = {counts_[i].dirtied_bytes, counts_[i].busy_ms};
  }
}

nlohmann::json ThrottleMeter::read() const {
  Reading most;
  for (size_t i = 0; i < counts_.size(); ++i) {
    most.dirtied_bytes =
        std::max(most.dirtied_bytes, counts_[i].dirtied_bytes - at_start_[i].dirtied_bytes);
    most.busy_ms = std::max(most.busy_ms, counts_[i].busy_ms - at_start_[i].busy_ms);
  }
  return {{"seconds", to_seconds(now() - started_)},
          {"dirtied_bytes", most.dirtied_bytes},
          {"busy_ms", most.busy_ms}};
}

}  // namespace pageferry::guest
