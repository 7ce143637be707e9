#pragma once

#include <memory>
#include <optional>

#include "os/thread.h"

namespace pageferry {

// Keeps a peer that floods a lane from holding a core at realtime priority. Once the lane's thread
// has run for 10 ms on a burst, which is frames that come with no break, it is an ordinary one
// until the burst ends. Only that thread may use it meanwhile.
//
// Time in which the thread waited for a core does not count, or on full cores every lane would be
// taken for flooded.
class FloodGuard {
 public:
  explicit FloodGuard(Duration (*cpu_time)() = thread_cpu_time) : cpu_time_(cpu_time) {}

  void handle_frame(Instant now);
  // That much of the burst was useful work.
  void excuse(Duration time);
  void handle_break();

  bool is_flooded() const { return demotion_ != nullptr; }

 private:
  Duration (*cpu_time_)();
  Instant next_look_ = kNever;     // At the thread's clock. It is kNever between bursts.
  std::optional<Duration> began_;  // By that clock.
  Duration excused_{};
  std::unique_ptr<Demotion> demotion_;
};

}  // namespace pageferry
