#include "os/flood_guard.h"

namespace pageferry {
namespace {

// A lane that keeps up with a sound peer runs out of input after every few frames.
constexpr Duration kLongestBurst = 10ms;
// A shorter one is not worth the system calls that read a thread's clock.
constexpr Duration kShortBurst = 1ms;

}  // namespace

void FloodGuard::handle_frame(Instant now) {
  if (next_look_ == kNever) next_look_ = now + kShortBurst;
  if (demotion_ || now < next_look_) return;
  Duration used = cpu_time_();
  if (!began_) began_ = used - kShortBurst;
  Duration left = kLongestBurst + excused_ - (used - *began_);
  next_look_ = now + left;
  if (left <= 0s) demotion_ = std::make_unique<Demotion>();
}

void FloodGuard::excuse(Duration time) {
  if (next_look_ != kNever) excused_ += time;
}

void FloodGuard::handle_break() { *this = FloodGuard(cpu_time_); }

}  // namespace pageferry
