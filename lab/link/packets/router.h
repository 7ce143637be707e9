#pragma once

#include <array>
#include <map>
#include <optional>
#include <random>
#include <thread>
#include <tuple>
#include <vector>

#include "link/link.h"
#include "link/packets/datagram.h"
#include "link/packets/port.h"
#include "link/packets/readers.h"
#include "link/packets/received.h"
#include "link/packets/writers.h"
#include "link/threads.h"
#include "link/wire.h"

namespace pageferry::link {

// The link of packets. Its thread puts what the Readers have read on the two wires, and gives the
// Writers what has crossed. It copies no bytes and runs no host's TCP, so that it keeps time.
class Router : public Link {
 public:
  // It takes one thread to read, one to keep time and one to write.
  static constexpr uint32_t kMinThreads = 3;

  // How many of `threads` read, and so how many queues each port must have. Writing costs more.
  static constexpr uint32_t count_readers(uint32_t threads) { return threads / kMinThreads; }

  struct Settings {
    uint64_t buffer = 4 * kMiB;
    double loss = 0;
    uint64_t seed = 1;
    std::optional<uint8_t> priority_dscp;  // Packets with this mark go first.
    uint16_t urgent_port = 7420;           // At the target. These say which channel a flow is.
    uint16_t bulk_port = 7421;
  };

  Router(const Options& options, const Settings& settings, std::vector<Port> ports);
  ~Router() override;

  void serve_until_readable(int) override {}
  void inject(const Fault& fault) override;
  void throttle(Rate rate, Window during) override;
  Meter meter() override;
  Errors errors() override { return writers_.errors(); }
  void forget_errors() override { writers_.forget_errors(); }
  Losses losses() override;

 private:
  // One end of a connection, and the direction that starts there.
  struct End {
    const Port* port = nullptr;
    uint16_t tcp_port = 0;
    Received received;
    Instant last_sent;
    std::vector<Packet> held;
  };

  // One TCP connection.
  struct Flow {
    enum class State { kOpen, kReset, kSilent };

    ConnectionId id;
    Channel channel = Channel::kControl;
    std::array<End, 2> ends;
    std::optional<uint32_t> opened_with;  // The sequence number of its SYN.
    State state = State::kOpen;
    std::optional<Instant> held_until;
    bool corrupt_next = false;
  };

  void run();
  void sleep();
  Flow* find_flow(const Port& from, const Datagram& datagram);
  void admit(Flow& flow, const Readers::Arrival& arrival);
  uint64_t draw_survivors();
  void advance();
  void deliver(Side from, Packet packet);
  void write(const Flow& flow, Side from, Packet packet);
  void apply(const Fault& fault, Flow& flow);
  void send_reset(Flow& flow, Side from, uint32_t sequence);
  void release_held();

  const Settings settings_;
  const bool spin_;
  const std::vector<Port> ports_;
  DatagramPool pool_;
  std::array<Wire, 2> wires_;

  // By the client's address and port, and the target's port. A new SYN starts an entry afresh.
  std::map<std::tuple<uint32_t, uint16_t, uint16_t>, uint32_t> flow_numbers_;
  std::deque<Flow> flows_;
  std::vector<Fault> lasting_faults_;
  Instant next_release_ = kNever;

  std::mt19937_64 random_{settings_.seed};
  uint64_t survivors_ = draw_survivors();  // How many segments pass before one is lost.
  Losses losses_;

  Readers readers_;
  Writers writers_;
  bool stopped_ = false;
  Mailbox mailbox_;
  std::jthread thread_;
};

}  // namespace pageferry::link
