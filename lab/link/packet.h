#pragma once

#include <cstdint>

#include "base/units.h"

namespace pageferry::link {

// The link measures and breaks connections by channel. It never orders them by it.
enum class Channel { kUrgent, kBulk, kControl };

enum class ConnectionId : uint64_t {};

// Stands for the next bytes of one direction of a connection, which stay in its Spool. A packet
// with no bytes opens the connection or, if `last`, ends that direction.
struct Packet {
  ConnectionId connection{};
  Channel channel = Channel::kControl;
  uint64_t bytes = 0;
  bool last = false;
  Instant at;  // When it reached the link or, once it has been sent, when it is due.
};

}  // namespace pageferry::link
