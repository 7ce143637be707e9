#include "link/packets/router.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace pageferry::link {
namespace {

// Enough for the default buffer and delay, even if all packets are of 1500 bytes.
constexpr size_t kReadyDatagrams = 4096;

uint64_t count_segments(const Packet& packet) {
  return std::max<uint64_t>((packet.bytes + packet.segment - 1) / packet.segment, 1);
}

}  // namespace

Router::Router(const Options& options, const Settings& settings, std::vector<Port> ports)
    : settings_(settings),
      spin_(options.spin),
      ports_(std::move(ports)),
      pool_(spin_ ? kReadyDatagrams : 0),
      wires_{Wire(options.rate, options.delay, settings.buffer),
             Wire(options.rate, options.delay, settings.buffer)},
      readers_(ports_, pool_, /*first_core=*/1, spin_),
      writers_(options.threads - 1 - count_readers(options.threads),
               /*first_core=*/1 + count_readers(options.threads), spin_),
      thread_([this] { run(); }) {}

Router::~Router() {
  mailbox_.call([this] { stopped_ = true; });
}

void Router::inject(const Fault& fault) {
  mailbox_.call([&] {
    for (Flow& flow : flows_) apply(fault, flow);
    lasting_faults_.push_back(fault);
  });
}

void Router::throttle(Rate rate, Window during) {
  mailbox_.call([&] {
    for (Wire& wire : wires_) wire.throttle(rate, during);
  });
}

Meter Router::meter() {
  Meter copy;
  mailbox_.call([&] { copy = wires_[kClient].meter(); });
  return copy;
}

Link::Losses Router::losses() {
  Losses copy;
  mailbox_.call([&] { copy = losses_; });
  return copy;
}

void Router::run() {
  if (spin_) take_core(0);
  for (std::vector<Readers::Arrival> arrivals; !stopped_; arrivals.clear()) {
    readers_.collect(arrivals);
    for (const Readers::Arrival& arrival : arrivals) {
      if (Flow* flow = find_flow(*arrival.from, *arrival.datagram)) admit(*flow, arrival);
    }
    advance();
    if (!spin_) sleep();
    mailbox_.serve();
  }
}

void Router::sleep() {
  pollfd fds[] = {{mailbox_.fd(), POLLIN}, {readers_.fd(), POLLIN}};
  wait_for(fds, std::min({wires_[0].next_event(), wires_[1].next_event(), next_release_}));
}

Router::Flow* Router::find_flow(const Port& from, const Datagram& datagram) {
  auto to = std::ranges::find(ports_, datagram.ip().daddr, &Port::address);
  if (to == ports_.end() || to->side == from.side) return nullptr;
  const tcphdr& tcp = datagram.tcp();
  std::array<End, 2> ends;
  ends[from.side] = {.port = &from, .tcp_port = tcp.source};
  ends[to->side] = {.port = &*to, .tcp_port = tcp.dest};
  auto [entry, is_new] = flow_numbers_.try_emplace(
      {ends[kClient].port->address, ends[kClient].tcp_port, ends[kTarget].tcp_port}, flows_.size());
  Flow& flow = is_new ? flows_.emplace_back() : flows_[entry->second];
  if (!is_new && (!tcp.syn || tcp.ack || flow.opened_with == tcp.seq)) return &flow;

  uint16_t service = ntohs(ends[kTarget].tcp_port);
  flow = {.id = {.number = entry->second},
          .channel = from.is_tenant                     ? Channel::kTenant
                     : service == settings_.urgent_port ? Channel::kUrgent
                     : service == settings_.bulk_port   ? Channel::kBulk
                                                        : Channel::kControl,
          .ends = ends,
          .opened_with = tcp.seq};
  std::erase_if(lasting_faults_, [](const Fault& fault) { return fault.until <= now(); });
  for (const Fault& fault : lasting_faults_) apply(fault, flow);
  return &flow;
}

// Puts the segments that are not lost on their way, as one packet for each run of them.
void Router::admit(Flow& flow, const Readers::Arrival& arrival) {
  Side from = arrival.from->side;
  const std::shared_ptr<Datagram>& datagram = arrival.datagram;
  const tcphdr& tcp = datagram->tcp();
  if (flow.state == Flow::State::kSilent) return;
  if (flow.state == Flow::State::kReset && !tcp.syn && !tcp.rst) {
    return send_reset(flow, opposite(from), ntohl(tcp.ack_seq));
  }
  // Data must not pass an acknowledgement before it that was timed by its reading.
  Instant at = flow.ends[from].last_sent = std::max(flow.ends[from].last_sent, arrival.at);
  Packet rest{.connection = flow.id,
              .channel = flow.channel,
              .bytes = datagram->payload_bytes(),
              .at = at,
              .late = arrival.late + (at - arrival.at),
              .datagram = datagram,
              .segment = datagram->segment_bytes(),
              .goes_first = datagram->dscp() == settings_.priority_dscp};
  auto send = [&](const Packet& packet) {
    flow.held_until ? flow.ends[from].held.push_back(packet) : wires_[from].push(packet);
  };
  while (survivors_ < count_segments(rest)) {
    if (survivors_ > 0) send(rest.take_front(survivors_ * rest.segment));
    rest.take_front(std::min<uint64_t>(rest.segment, rest.bytes));
    if (flow.channel != Channel::kTenant) ++losses_.lost;
    survivors_ = draw_survivors();
    if (rest.bytes == 0) return;
  }
  survivors_ -= count_segments(rest);
  send(rest);
}

uint64_t Router::draw_survivors() {
  if (settings_.loss == 0) return UINT64_MAX;
  if (settings_.loss == 1) return 0;
  return std::geometric_distribution<uint64_t>(settings_.loss)(random_);
}

void Router::advance() {
  Instant at = now();
  if (at >= next_release_) release_held();
  for (Side from : kSides) {
    wires_[from].advance(at);
    while (std::optional<Packet> packet = wires_[from].pop()) deliver(from, std::move(*packet));
  }
}

void Router::deliver(Side from, Packet packet) {
  if (packet.dropped) {
    bool is_tenant = packet.channel == Channel::kTenant;
    (is_tenant ? losses_.tenant_dropped : losses_.dropped) += count_segments(packet);
    return;
  }
  Flow& flow = flows_[packet.connection.number];
  End& end = flow.ends[from];
  const tcphdr& tcp = packet.datagram->tcp();
  if (tcp.syn) end.received.begin(ntohl(tcp.seq) + 1);
  uint64_t fresh = end.received.add(ntohl(tcp.seq) + packet.offset, packet.bytes);
  if (fresh < packet.bytes) {
    wires_[from].discount(packet, packet.bytes - fresh);
  } else if (fresh > 0 && from == kClient && std::exchange(flow.corrupt_next, false)) {
    packet.datagram->flip_a_bit(packet.offset + packet.bytes / 2);
  }
  write(flow, from, std::move(packet));
}

// The host will answer on the same queue, so this also deals the flows out among the readers.
void Router::write(const Flow& flow, Side from, Packet packet) {
  const std::vector<Fd>& queues = flow.ends[opposite(from)].port->queues;
  size_t number = flow.id.number;
  writers_.write(2 * number + from, queues[number % queues.size()], std::move(packet));
}

void Router::apply(const Fault& fault, Flow& flow) {
  if (flow.channel == Channel::kTenant || flow.state != Flow::State::kOpen) return;
  if (fault.channel && fault.channel != flow.channel) return;
  if (fault.kind == Fault::Kind::kCorrupt) {
    flow.corrupt_next = true;
    return;
  }
  for (Side from : kSides) {
    End& end = flow.ends[from];
    std::ranges::move(wires_[from].withdraw(flow.id, now()), std::back_inserter(end.held));
    if (fault.kind != Fault::Kind::kStall) end.held.clear();
  }
  advance();
  if (fault.kind == Fault::Kind::kStall) {
    flow.held_until = std::max(flow.held_until.value_or(fault.until), fault.until);
    next_release_ = std::min(next_release_, *flow.held_until);
  } else if (fault.kind == Fault::Kind::kBlackhole) {
    flow.state = Flow::State::kSilent;
  } else {
    // An end that does not believe this reset will send something, and get another.
    flow.state = Flow::State::kReset;
    for (Side from : kSides) send_reset(flow, from, flow.ends[from].received.next());
  }
}

// It seems to come from the end `from`, and arrives at once.
void Router::send_reset(Flow& flow, Side from, uint32_t sequence) {
  const End& sender = flow.ends[from];
  const End& receiver = flow.ends[opposite(from)];
  Packet reset{.at = now(), .datagram = pool_.take()};
  reset.datagram->make_reset(sender.port->address, sender.tcp_port, receiver.port->address,
                             receiver.tcp_port, sequence);
  write(flow, from, std::move(reset));
}

void Router::release_held() {
  Instant at = now();
  next_release_ = kNever;
  for (Flow& flow : flows_) {
    if (!flow.held_until) continue;
    if (*flow.held_until > at) {
      next_release_ = std::min(next_release_, *flow.held_until);
      continue;
    }
    Duration late = at - *std::exchange(flow.held_until, std::nullopt);
    for (Side from : kSides) {
      for (Packet& packet : std::exchange(flow.ends[from].held, {})) {
        packet.at = at;
        packet.late = late;
        wires_[from].push(std::move(packet));
      }
    }
  }
}

}  // namespace pageferry::link
