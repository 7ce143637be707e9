#include "link/proxy/connection.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

namespace pageferry::link {

Connection::Connection(ConnectionId id, const Route& route, Caller caller)
    : id_(id), route_(route), dial_(std::move(caller.dial)) {
  ends_[kClient].socket = std::move(caller.socket);
}

std::optional<Packet> Connection::read(Side from, Rate rate) {
  End& end = ends_[from];
  if (silent_) {
    end.stream = Stream::kEndDelivered;  // Only a hang-up is watched for.
    return std::nullopt;
  }
  Waiting waiting = peek(end.socket, rate);
  if (waiting.kind == Waiting::Kind::kNothing) return std::nullopt;
  Packet packet{.connection = id_, .channel = channel(), .at = waiting.since};
  if (waiting.kind != Waiting::Kind::kBytes) {
    packet.last = true;
    end.stream = Stream::kEndRead;
    end.dead |= waiting.kind == Waiting::Kind::kError;
  } else if (from == kClient && std::exchange(corrupt_next_, false)) {
    packet.bytes = end.spool.fill_corrupted(fd(from), waiting.bytes);
  } else {
    packet.bytes = end.spool.fill(fd(from), waiting.bytes);
  }
  return packet;
}

void Connection::arrive(Side from, const Packet& packet) {
  if (silent_) return;
  if (dial_) connect_target();
  ends_[from].crossed += packet.bytes;
  if (packet.last) ends_[from].stream = Stream::kEndCrossed;
}

void Connection::connect_target() {
  Result<Fd> socket = std::exchange(dial_, nullptr)->take_socket();
  if (!socket) return reset();
  ends_[kTarget].socket = std::move(*socket);
}

void Connection::write(Side from) {
  if (silent_ || reset_) return;
  End& source = ends_[from];
  End& sink = ends_[opposite(from)];
  if (!sink.dead) {
    Result<uint64_t> written = source.spool.drain(sink.socket.get(), source.crossed);
    source.crossed -= written.value_or(0);
    sink.dead = !written;
  }
  source.blocked = !sink.dead && source.crossed > 0;

  if (source.stream == Stream::kEndCrossed && !source.blocked) {
    source.stream = Stream::kEndDelivered;
    if (!source.dead) ::shutdown(sink.socket.get(), SHUT_WR);
  }
  // A reset is passed on only after the last words of the socket that died.
  for (const End& end : ends_) {
    if (end.dead && end.stream == Stream::kEndDelivered) reset();
  }
}

void Connection::blackhole() {
  silent_ = true;
  dial_.reset();
  for (End& end : ends_) {
    end.spool.clear();
    end.stream = end.socket ? Stream::kOpen : Stream::kEndDelivered;
  }
}

void Connection::reset() {
  if (silent_) return;  // Not even a reset gets through.
  reset_ = true;
  for (const End& end : ends_) reset_on_close(end.socket);
}

uint32_t Connection::wanted_events(Side side, bool may_read) const {
  const End& end = ends_[side];
  bool open = end.socket && end.stream == Stream::kOpen;
  uint32_t events = 0;
  if (silent_) return open ? EPOLLRDHUP : events;
  if (open && may_read && !end.blocked && !ends_[opposite(side)].dead) events |= EPOLLIN;
  if (ends_[opposite(side)].blocked) events |= EPOLLOUT;
  return events;
}

bool Connection::finished() const {
  auto over = [](const End& end) { return end.stream == Stream::kEndDelivered; };
  return reset_ || std::ranges::all_of(ends_, over) || std::ranges::all_of(ends_, &End::dead);
}

}  // namespace pageferry::link
