#pragma once

#include <array>
#include <optional>

#include "link/packet.h"
#include "link/proxy/dial.h"
#include "link/proxy/spool.h"
#include "link/sockets.h"

namespace pageferry::link {

// One forwarded connection: two sockets, and the bytes between them. It turns what it reads into
// packets, and writes those bytes once the packets have crossed. It keeps no time.
class Connection {
 public:
  // The target is connected to when the first packet reaches it.
  Connection(ConnectionId id, const Route& route, Caller caller);

  // Reads a step of what is waiting at `from`, as peek() does, and returns a packet for it.
  std::optional<Packet> read(Side from, Rate rate);

  // Notes that a packet from `from` has crossed, so that write() may deliver it.
  void arrive(Side from, const Packet& packet);

  // Delivers what has crossed from `from`, as far as the other socket has room.
  void write(Side from);

  void corrupt() { corrupt_next_ = true; }
  void blackhole();
  void reset();

  // The epoll events that are of use now. A direction whose receiver is full is not read.
  uint32_t wanted_events(Side side, bool may_read) const;

  // Nothing is left but to destroy it, which closes the sockets.
  bool finished() const;

  int fd(Side side) const { return ends_[side].socket.get(); }
  Channel channel() const { return route_.channel; }

 private:
  enum class Stream { kOpen, kEndRead, kEndCrossed, kEndDelivered };

  // A socket, and the direction that starts at it.
  struct End {
    Fd socket;
    bool dead = false;  // It was reset, or could not be connected.
    Spool spool;
    Stream stream = Stream::kOpen;
    uint64_t crossed = 0;  // Bytes that are due and not yet written.
    bool blocked = false;  // The other socket had no room for them.
  };

  void connect_target();

  const ConnectionId id_;
  const Route route_;
  std::shared_ptr<Dial> dial_;  // Until the target is connected to, or never will be.
  std::array<End, 2> ends_;
  bool corrupt_next_ = false;
  bool silent_ = false;
  bool reset_ = false;
};

}  // namespace pageferry::link
