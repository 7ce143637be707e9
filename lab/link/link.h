#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "link/connection.h"
#include "link/lateness.h"
#include "link/poller.h"
#include "link/wire.h"

namespace pageferry::link {

// A fault of connections, as scenarios/README.md defines them.
struct Fault {
  enum class Kind { kReset, kBlackhole, kStall, kCorrupt };

  Kind kind = Kind::kReset;
  std::optional<Channel> channel;  // All of them, if there is none.
  Instant until;                   // Connections that open before this suffer it too.
};

// Joins the connections to the two wires. All of it runs on the caller's thread.
class Link {
 public:
  struct Options {
    Rate rate;
    Duration delay;
    bool spin = false;
  };

  explicit Link(const Options& options);

  // Listens for a route, and returns the port.
  Result<uint16_t> add_route(const Route& route);

  // Carries traffic until `fd` can be read.
  Result<> run_until_readable(int fd);

  void inject(const Fault& fault);
  void throttle(Rate rate, Window during);

  // The record of the forward direction, brought up to the present.
  const Meter& meter();
  const Lateness& lateness() const { return lateness_; }
  Instant started() const { return started_; }

 private:
  struct Listener {
    Route route;
    Fd socket;
  };

  // A connection is held during its handshake and a stall: it is not read, and its packets wait.
  struct Entry {
    Connection connection;
    std::optional<Instant> held_until;
    std::array<std::vector<Packet>, 2> held;
    std::array<uint32_t, 2> watched{};
  };
  using Entries = std::map<ConnectionId, Entry>;

  bool take_events();
  void accept(const Listener& listener);
  void serve(Entries::iterator entry, Side side);
  void deliver(Side from);
  void apply(const Fault& fault, Entries::iterator entry);
  void hold(Entries::iterator entry, Instant until);
  void release_held(Instant at);
  void settle(Entries::iterator entry);
  void settle_all();

  const Options options_;
  const Instant started_;
  Poller poller_;
  std::vector<Listener> listeners_;
  Entries entries_;
  uint64_t connections_opened_ = 0;
  std::array<Wire, 2> wires_;
  std::array<bool, 2> full_{};  // What the connections' events were last chosen for.
  std::vector<Fault> lasting_faults_;
  Instant next_release_ = kNever;
  std::array<std::vector<Packet>, 2> read_;  // In one turn of the loop.
  std::vector<Packet> due_;                  // Likewise.
  Lateness lateness_;
};

}  // namespace pageferry::link
