#include "sim/network.h"

#include <cstring>

namespace pageferry::sim {
namespace {

using enum Mishap::Kind;

// What the agent asks for, unless all lanes of a channel would then hold less than a round trip's
// worth. Those could never fill the link, so an operator has to let the kernel give them more.
uint64_t socket_buffer_bytes(const Plan& plan, Channel channel) {
  unsigned lanes = channel == Channel::kUrgent ? plan.urgent_lanes : plan.bulk_lanes;
  return std::max(4 * kMiB, plan.rate.bytes_in(2 * plan.delay) / lanes);
}

// With the overhead of TLS records.
uint64_t on_the_link(uint64_t bytes) { return bytes + bytes / (16 * kKiB) * 22; }

}  // namespace

Socket::Socket(Network& network, std::shared_ptr<Pipe> in, std::shared_ptr<Pipe> out)
    : network_(network),
      in_(std::move(in)),
      out_(std::move(out)),
      heard_(network.timeline_.now()) {}

Socket::~Socket() {
  watch({});
  // A socket that is closed with input unread sends a reset, and not the rest of its output.
  if (in_->arrived > 0 && network_.dice_.one_in(2)) {
    out_->segments.resize(network_.dice_.between(out_->arrived, out_->segments.size()));
  }
  send_segment({.closes = true});
}

bool Socket::is_full() const {
  return out_->unread_bytes > socket_buffer_bytes(network_.plan_, out_->channel);
}

void Socket::send(const wire::Frame& frame, std::span<const Content> blocks, bool bulk) {
  wire::FrameBuffer buffer;
  std::span encoded = wire::encode(frame, buffer);
  send_segment(
      {.bytes = encoded.size() + 22, .frame = {encoded.begin(), encoded.end()}, .bulk = bulk});

  uint64_t left = wire::payload_bytes(frame);
  while (!blocks.empty() && network_.dice_.one_in(3)) {
    std::span part = blocks.first(network_.dice_.below(blocks.size()));
    send_segment({.bytes = on_the_link(part.size() * kBlockBytes),
                  .blocks = {part.begin(), part.end()},
                  .bulk = bulk});
    blocks = blocks.subspan(part.size());
    left -= part.size() * kBlockBytes;
  }
  if (left == 0) return;
  send_segment({.bytes = on_the_link(left),
                .blocks = {blocks.begin(), blocks.end()},
                .bulk = bulk,
                .ends_payload = true});
}

void Socket::send_segment(Segment segment) { network_.carry(out_, std::move(segment)); }

std::optional<Segment> Socket::read() {
  if (broken() || in_->arrived == 0) return {};
  Segment segment = std::move(in_->segments.front());
  in_->segments.pop_front();
  --in_->arrived;
  heard_ = network_.timeline_.now();
  unread_for_ = heard_ - segment.due;
  if (in_->unread_bytes > socket_buffer_bytes(network_.plan_, in_->channel)) in_->writer.nudge();
  in_->unread_bytes -= segment.bytes;

  // Without TLS, damage to a payload is found only after it has been written.
  bool unnoticed = !network_.plan_.tls && (!segment.blocks.empty() || segment.ends_payload);
  broken_ = segment.closes || (segment.damaged && !unnoticed);
  if (broken_) return {};
  return segment;
}

const wire::Frame* Socket::read_frame() {
  std::optional<Segment> segment = read();
  if (!segment) return nullptr;
  for (std::span<std::byte> left = segment->frame;;) {
    std::span space = decoder_.space();
    PF_CHECK(space.size() <= left.size());
    std::memcpy(space.data(), left.data(), space.size());
    left = left.subspan(space.size());
    Result<const wire::Frame*> frame = decoder_.advance(space.size());
    if (!frame) network_.timeline_.require(false, "sound frames", "{}", frame.error().message);
    if (*frame != nullptr) return *frame;
  }
}

Network::Ends Network::connect(size_t host, Channel channel) {
  std::erase_if(pipes_, [](const auto& pipe) { return pipe.expired(); });
  auto open = [&](bool forward) {
    auto pipe = std::make_shared<Pipe>(Pipe{channel, host, forward});
    pipes_.push_back(pipe);
    for (const Outage& outage : outages_) {
      if (outage.until > timeline_.now()) apply(outage, *pipe);
    }
    return pipe;
  };
  std::shared_ptr there = open(true);
  std::shared_ptr back = open(false);
  return {std::make_unique<Socket>(*this, back, there),
          std::make_unique<Socket>(*this, there, back)};
}

void Network::strike(const Mishap& mishap, size_t host) {
  uint64_t directions = dice_.pick({1, 2, 3, 3});
  Outage outage{mishap,
                host,
                timeline_.now() + mishap.length,
                (directions & 1) != 0,
                (directions & 2) != 0,
                dice_.one_in(3)};
  // Otherwise new connections work at once, while the old ones are still stuck.
  if (dice_.one_in(2)) outages_.push_back(outage);
  for (const auto& weak : pipes_) {
    if (std::shared_ptr pipe = weak.lock()) apply(outage, *pipe);
  }
}

void Network::cut_off(size_t host) {
  for (const auto& weak : pipes_) {
    if (std::shared_ptr pipe = weak.lock()) pipe->dark |= host == 0 || pipe->host == host;
  }
}

void Network::apply(const Outage& outage, Pipe& pipe) {
  const Mishap& mishap = outage.mishap;
  if (pipe.host != outage.host || !(pipe.channel == Channel::kBulk ? mishap.bulk : mishap.urgent) ||
      !(pipe.forward ? outage.forward : outage.backward) || (outage.partial && dice_.one_in(2))) {
    return;
  }
  pipe.dark |= mishap.kind == kBlackhole;
  pipe.reset |= mishap.kind == kReset;
  pipe.damage_next |= mishap.kind == kCorrupt;
  if (mishap.kind == kStall) pipe.stalled_until = std::max(pipe.stalled_until, outage.until);
  if (pipe.reset) pipe.reader.nudge();
}

void Network::carry(const std::shared_ptr<Pipe>& pipe, Segment segment) {
  Instant sent = pipe->forward ? pace_.enqueue(segment.bytes, segment.bulk) : timeline_.now();
  segment.due = sent + plan_.delay;
  pipe->unread_bytes += segment.bytes;
  timeline_.at(segment.due, [this, pipe] { deliver(pipe); });
  pipe->segments.push_back(std::move(segment));
}

void Network::deliver(const std::shared_ptr<Pipe>& pipe) {
  if (pipe->dark) return;
  if (timeline_.now() < pipe->stalled_until) {
    return timeline_.at(pipe->stalled_until, [this, pipe] { deliver(pipe); });
  }
  for (; pipe->arrived < pipe->segments.size(); ++pipe->arrived) {
    Segment& segment = pipe->segments[pipe->arrived];
    if (segment.due > timeline_.now()) break;
    segment.due = timeline_.now();
    if (pipe->damage_next && dice_.one_in(2)) {
      segment.damaged = std::exchange(pipe->damage_next, false);
      pace_.disturb(timeline_.now());
    }
    pipe->reader.nudge();
  }
}

}  // namespace pageferry::sim
