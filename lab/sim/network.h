#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "sim/pace.h"
#include "sim/threads.h"
#include "wire/codec.h"

namespace pageferry::sim {

// What a block holds. It stands for its own fingerprint.
using Content = uint8_t;
inline constexpr Content kZeros = 0;
inline constexpr Content kGarbage = 255;  // Torn or damaged. No guest writes it.

// Bytes that arrive together: a handshake, an encoded frame, or part of a payload.
struct Segment {
  uint64_t bytes = 0;
  std::vector<std::byte> frame;
  std::vector<Content> blocks;
  bool bulk = false;
  bool ends_payload = false;
  bool closes = false;
  bool damaged = false;
  Instant due;
};

// One direction of a connection.
struct Pipe {
  Channel channel;
  size_t host;  // The destination's, whichever way it goes.
  bool forward;

  std::deque<Segment> segments;
  size_t arrived = 0;  // Of those.
  uint64_t unread_bytes = 0;
  Bell reader;
  Bell writer;

  Instant stalled_until;
  bool dark = false;
  bool reset = false;
  bool damage_next = false;
};

class Network;

// One end of a connection. Destroying it closes it.
class Socket {
 public:
  Socket(Network& network, std::shared_ptr<Pipe> in, std::shared_ptr<Pipe> out);
  Socket(const Socket&) = delete;
  ~Socket();

  // The bell is nudged whenever there is news.
  void watch(const Bell& bell) { in_->reader = out_->writer = bell; }
  bool broken() const { return broken_ || in_->reset; }
  bool has_news() const { return in_->arrived > 0 || broken(); }
  bool is_full() const;
  Instant last_heard() const { return heard_; }
  // How long what was read last had been waiting.
  Duration unread_for() const { return unread_for_; }

  void send_handshake() { send_segment({.bytes = 100}); }
  // `blocks` is the payload of a chunk, and `bulk` is true if no vCPU waits for it.
  void send(const wire::Frame& frame, std::span<const Content> blocks = {}, bool bulk = false);

  // These give nothing if nothing has arrived, or if the connection is or turns out broken.
  std::optional<Segment> read();
  const wire::Frame* read_frame();

 private:
  void send_segment(Segment segment);

  Network& network_;
  const std::shared_ptr<Pipe> in_;
  const std::shared_ptr<Pipe> out_;
  wire::Decoder decoder_;
  Instant heard_;
  Duration unread_for_{};
  bool broken_ = false;
};

// The connections from the source host to the others, and what can go wrong with them.
class Network {
 public:
  struct Ends {
    std::unique_ptr<Socket> source;
    std::unique_ptr<Socket> destination;
  };

  Network(Timeline& timeline, Dice& dice, Pace& pace, const Plan& plan)
      : timeline_(timeline), dice_(dice), pace_(pace), plan_(plan) {}

  Ends connect(size_t host, Channel channel);

  // A reset, blackhole, stall or corruption. It strikes some or all of the connections to `host`,
  // in one direction or both, and those that are opened while it lasts.
  void strike(const Mishap& mishap, size_t host);
  // Nothing that is under way arrives, and nobody is told.
  void cut_off(size_t host);

 private:
  friend class Socket;

  struct Outage {
    Mishap mishap;
    size_t host;
    Instant until;
    bool forward;
    bool backward;
    bool partial;
  };

  void apply(const Outage& outage, Pipe& pipe);
  void carry(const std::shared_ptr<Pipe>& pipe, Segment segment);
  void deliver(const std::shared_ptr<Pipe>& pipe);

  Timeline& timeline_;
  Dice& dice_;
  Pace& pace_;
  const Plan& plan_;
  std::vector<std::weak_ptr<Pipe>> pipes_;
  std::vector<Outage> outages_;
};

}  // namespace pageferry::sim
