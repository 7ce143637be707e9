#pragma once

#include <cstdint>
#include <memory>

#include "base/units.h"

namespace pageferry::link {

// The link measures and breaks connections by channel. It never orders them by it.
enum class Channel { kUrgent, kBulk, kControl, kTenant };

// A side names one of a connection's two sockets, and also the direction that starts there.
enum Side { kClient, kTarget };
inline constexpr Side kSides[] = {kClient, kTarget};
constexpr Side opposite(Side side) { return side == kClient ? kTarget : kClient; }

struct ConnectionId {
  uint32_t worker = 0;
  uint32_t number = 0;

  auto operator<=>(const ConnectionId&) const = default;
};

class Datagram;

// Some bytes of one direction of a connection. In the proxy they stay in its Spool, and a packet
// with no bytes opens the connection or, if `last`, ends that direction.
struct Packet {
  ConnectionId connection;
  Channel channel = Channel::kControl;
  uint64_t bytes = 0;
  bool last = false;
  Instant at;       // When it reached the link or, once it has crossed, when it did so.
  Duration late{};  // How much of `at` is the emulator's own doing, as when it read too late.

  // On a link of packets, the bytes are whole segments of a datagram's payload.
  std::shared_ptr<Datagram> datagram;
  uint32_t offset = 0;
  uint32_t segment = 1;
  bool goes_first = false;
  bool dropped = false;  // It did not fit in the buffer, and so has not crossed.

  // Splits the first `count` bytes off, and keeps the others.
  Packet take_front(uint64_t count) {
    Packet front = *this;
    front.bytes = count;
    offset += count;
    bytes -= count;
    front.last = last && bytes == 0;
    return front;
  }
};

}  // namespace pageferry::link
