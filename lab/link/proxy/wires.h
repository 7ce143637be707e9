#pragma once

#include <array>
#include <vector>

#include "link/threads.h"
#include "link/wire.h"

namespace pageferry::link {

// Packets for each direction, by the Side where it starts.
using PacketsBySide = std::array<std::vector<Packet>, 2>;

// Both directions of the link, on the real clock, shared by all workers. Any thread may call it.
// It has no thread of its own: whoever calls brings the wires up to date.
class Wires {
 public:
  struct Outlook {
    Instant next_event = kNever;  // Call again by then, while you have packets on the wires.
    std::array<bool, 2> full{};
  };

  Wires(Rate rate, Duration delay, uint32_t workers)
      : wires_{Wire(rate, delay), Wire(rate, delay)}, crossed_(workers) {}

  // Pushes `packets`, and replaces them with those of this worker that have crossed.
  Outlook exchange(uint32_t worker, PacketsBySide& packets);

  PacketsBySide withdraw(ConnectionId connection);
  void throttle(Rate rate, Window during);

  // A copy of the forward direction's record. The link waits while it is made.
  Meter meter();

 private:
  SpinningMutex mutex_;
  std::array<Wire, 2> wires_;
  std::vector<PacketsBySide> crossed_;  // By worker.
};

}  // namespace pageferry::link
