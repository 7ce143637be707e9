#pragma once

#include <array>
#include <deque>
#include <limits>
#include <optional>
#include <vector>

#include "link/meter.h"
#include "link/packet.h"

namespace pageferry::link {

inline constexpr Rate kUnshaped{std::numeric_limits<double>::infinity()};

// One direction of the link: a first-in-first-out queue, a transmitter, and then a delay.
// It reads no clock and holds no bytes. What it sends, and when, depends only on when packets
// arrived, so a caller that is late loses no link time.
class Wire {
 public:
  // full() turns on at the first depth, and off again at the second.
  static constexpr uint64_t kFullBytes = 20 * kMiB;
  static constexpr uint64_t kRoomBytes = 16 * kMiB;

  // A packet is sent in slices this long, so that its first byte does not wait for its last.
  static constexpr Duration kSlice = 25us;

  Wire(Rate rate, Duration delay) : full_rate_(rate), rate_(rate), delay_(delay) {}

  // Queues a packet as of `packet.at`, or as of the last advance() if that is later.
  void push(Packet packet);

  // Sends what the transmitter finishes by `now`. Time never runs backwards.
  void advance(Instant now);

  // The next slice that has been sent and is due by `now`.
  std::optional<Packet> pop(Instant now);

  // When advance() and pop() next have something to show.
  Instant next_event() const;

  // Takes a connection's packets out of the queue. What has been sent still arrives.
  std::vector<Packet> withdraw(ConnectionId connection, Instant now);

  // Runs at `rate` for a while, also for what is queued. It replaces an earlier throttle.
  void throttle(Rate rate, Window during);

  // The caller should stop pushing while this holds.
  bool full() const { return full_; }

  const Meter& meter() const { return meter_; }

 private:
  uint64_t& queued(Channel channel) { return queued_[static_cast<size_t>(channel)]; }
  uint64_t depth() const { return queued_[0] + queued_[1] + queued_[2]; }

  // These describe the slice at the head of the queue, which must not be empty.
  uint64_t slice_bytes() const;
  Window time_to_send(uint64_t bytes) const;
  uint64_t slice_progress() const;

  void send(uint64_t bytes);
  void send_until(Instant now);
  void change_rate(Rate rate, Instant at);

  const Rate full_rate_;
  Rate rate_;
  const Duration delay_;
  Instant throttle_ends_ = kNever;
  Instant clock_;
  Instant free_at_;  // When the transmitter finished its last slice.
  std::deque<Packet> queue_;
  std::deque<Packet> in_flight_;
  std::array<uint64_t, 3> queued_{};
  bool full_ = false;
  Meter meter_;
};

}  // namespace pageferry::link
