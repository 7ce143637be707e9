#pragma once

#include <atomic>

#include "net/tcp_socket.h"

// The two reasons why a lane sends a wire::Filler. Both classes only decide, and read no clock.
namespace pageferry {

// TCP notices a lost packet when later ones arrive. After the last packets of a burst there are
// none, and it waits for a timer, which takes two ticks of the kernel at best and 200 ms at worst.
// So a lane whose bytes stay unacknowledged sends a few more.
class TailProbe {
 public:
  void handle_sent(Instant now);

  // True if a probe is to be sent. Ask once it is next().
  bool poll(const TcpState& tcp, Instant now);
  Instant next() const { return next_; }

 private:
  Duration wait_{};  // Before the first probe.
  int looks_ = 0;
  Instant next_ = kNever;
};

// A new connection may send ten packets in its first round trip, and needs five more round trips
// to reach its share of a fault. So a new urgent lane fills its window until that is large enough.
class WarmUp {
 public:
  // A host's lanes take turns, so that together they stay well below the link's rate.
  using Turns = std::atomic<Instant>;

  WarmUp(Rate rate, Turns& turns) : rate_(rate), turns_(&turns) {}

  // How many bytes to send. Ask once it is next(), which is kNever when the lane is warm.
  uint64_t poll(const TcpState& tcp, Instant now);
  Instant next() const { return next_; }

 private:
  Rate rate_;
  Turns* turns_;
  int looks_ = 0;
  uint64_t sent_ = 0;
  bool has_turn_ = false;
  Instant next_;
};

}  // namespace pageferry
