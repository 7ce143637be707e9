#include "net/arrival_clock.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "os/wait.h"

namespace pageferry {
namespace {

constexpr Duration kLeastJump = 10us;

}  // namespace

void ArrivalClock::enable(const Fd& socket) {
  int on = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
}

void ArrivalClock::handle_received(const msghdr& message) {
  // In this order, a thread that is held up between the two errs on the late side.
  Duration wall = std::chrono::system_clock::now().time_since_epoch();
  Instant read = now();
  // Stamps are of the wall clock, so none is believed just after that has been set.
  Duration lead = wall - read.time_since_epoch();
  bool jumped = abs(lead - std::exchange(wall_clock_lead_, lead)) > kLeastJump;

  Instant arrival = read;
  const cmsghdr* control = CMSG_FIRSTHDR(&message);
  if (control != nullptr && control->cmsg_type == SCM_TIMESTAMPNS && !jumped) {
    timespec stamp;
    std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
    arrival = std::min(read, Instant(1s * stamp.tv_sec + 1ns * stamp.tv_nsec - lead));
  }
  // A packet that was sent again arrives after those that follow it.
  arrived_by_ = std::max(arrived_by_, arrival);
}

}  // namespace pageferry
