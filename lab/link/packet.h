#pragma once

#include <cstdint>

#include "base/units.h"

namespace pageferry::link {

// The link measures and breaks connections by channel. It never orders them by it.
enum class Channel { kUrgent, kBulk, kControl };

// A side names one of a connection's two sockets, and also the direction that starts there.
enum Side { kClient, kTarget };
inline constexpr Side kSides[] = {kClient, kTarget};
constexpr Side opposite(Side side) { return side == kClient ? kTarget : kClient; }

struct ConnectionId {
  uint32_t worker = 0;
  uint32_t number = 0;

  auto operator<=>(const ConnectionId&) const = default;
};

// Stands for the next bytes of one direction of a connection, which stay in its Spool. A packet
// with no bytes opens the connection or, if `last`, ends that direction.
struct Packet {
  ConnectionId connection;
  Channel channel = Channel::kControl;
  uint64_t bytes = 0;
  bool last = false;
  Instant at;  // When it reached the link or, once it has crossed, when it did so.
};

}  // namespace pageferry::link
