#include "link/link.h"

#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "os/wait.h"

namespace pageferry::link {
namespace {

// What an epoll event is about. A socket's `number` is its connection, a listener's is its index.
struct Token {
  enum Kind : uint8_t { kClientSocket = kClient, kTargetSocket = kTarget, kListener, kCaller };

  Kind kind;
  uint64_t number = 0;

  uint64_t pack() const { return number << 2 | kind; }
  static Token unpack(uint64_t bits) { return {static_cast<Kind>(bits & 3), bits >> 2}; }
};

}  // namespace

Link::Link(const Options& options)
    : options_(options),
      started_(now()),
      wires_{Wire(options.rate, options.delay), Wire(options.rate, options.delay)} {}

Result<uint16_t> Link::add_route(const Route& route) {
  Fd socket = PF_TRY(listen_on(route.listen));
  PF_TRY(
      poller_.watch(socket.get(), Token{Token::kListener, listeners_.size()}.pack(), 0, EPOLLIN));
  listeners_.push_back({route, std::move(socket)});
  return port_of(listeners_.back().socket);
}

Result<> Link::run_until_readable(int fd) {
  uint64_t token = Token{Token::kCaller}.pack();
  PF_TRY(poller_.watch(fd, token, 0, EPOLLIN));
  for (bool readable = false; !readable;) {
    readable = take_events();
    for (Side from : kSides) deliver(from);
    if (Instant at = now(); at >= next_release_) release_held(at);
    std::array full{wires_[kClient].full(), wires_[kTarget].full()};
    if (std::exchange(full_, full) != full) settle_all();
  }
  return poller_.watch(fd, token, EPOLLIN, 0);
}

// Waits, reads, and brings the wires up to date. Returns whether the caller's descriptor is ready.
bool Link::take_events() {
  Instant deadline =
      std::min({wires_[kClient].next_event(), wires_[kTarget].next_event(), next_release_});
  std::span<const epoll_event> events = poller_.wait(options_.spin ? Instant() : deadline);
  // The wires stop here, because what arrives later has not been read yet.
  Instant polled = now();
  bool for_caller = false;
  for (const epoll_event& event : events) {
    Token token = Token::unpack(event.data.u64);
    if (token.kind == Token::kCaller) {
      for_caller = true;
    } else if (token.kind == Token::kListener) {
      accept(listeners_[token.number]);
    } else if (auto entry = entries_.find(ConnectionId{token.number}); entry != entries_.end()) {
      serve(entry, static_cast<Side>(token.kind));
    }
  }
  for (Side from : kSides) {
    std::ranges::stable_sort(read_[from], {}, &Packet::at);
    for (const Packet& packet : read_[from]) wires_[from].push(packet);
    read_[from].clear();
    wires_[from].advance(polled);
  }
  return for_caller;
}

void Link::accept(const Listener& listener) {
  Fd client(::accept4(listener.socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!client) return;
  ConnectionId id{connections_opened_++};
  auto entry = entries_.emplace(id, Entry{Connection(id, listener.route, std::move(client))}).first;
  // As in TCP's handshake, the client may send after one round trip, and the target then hears.
  Instant at = now();
  entry->second.held[kClient].push_back({.connection = id, .channel = listener.route.channel});
  hold(entry, at + 2 * options_.delay);
  std::erase_if(lasting_faults_, [&](const Fault& fault) { return fault.until <= at; });
  for (const Fault& fault : lasting_faults_) apply(fault, entry);
  settle(entry);
}

void Link::serve(Entries::iterator entry, Side side) {
  uint32_t watched = entry->second.watched[side];
  Connection& connection = entry->second.connection;
  if (watched & (EPOLLIN | EPOLLRDHUP)) connection.read(side, read_[side]);
  if (watched & EPOLLOUT) connection.write(opposite(side));
  settle(entry);
}

// All that is due for a connection goes in one write, so the further behind the loop falls, the
// less each byte costs it.
void Link::deliver(Side from) {
  Instant at = now();
  due_.clear();
  while (std::optional<Packet> packet = wires_[from].pop(at)) {
    auto entry = entries_.find(packet->connection);
    if (entry == entries_.end()) continue;
    entry->second.connection.arrive(from, *packet);
    due_.push_back(*packet);
  }
  for (const Packet& packet : due_) {
    auto entry = entries_.find(packet.connection);
    if (entry == entries_.end()) continue;
    lateness_.record(now() - packet.at);
    entry->second.connection.write(from);
    settle(entry);
  }
}

void Link::inject(const Fault& fault) {
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) apply(fault, entry);
  settle_all();
  if (fault.until > now()) lasting_faults_.push_back(fault);
}

void Link::apply(const Fault& fault, Entries::iterator entry) {
  Connection& connection = entry->second.connection;
  if (fault.channel && fault.channel != connection.channel()) return;
  switch (fault.kind) {
    case Fault::Kind::kReset:
      return connection.reset();
    case Fault::Kind::kBlackhole:
      hold(entry, kNever);
      return connection.blackhole();
    case Fault::Kind::kStall:
      return hold(entry, fault.until);
    case Fault::Kind::kCorrupt:
      return connection.corrupt();
  }
}

void Link::throttle(Rate rate, Window during) {
  for (Wire& wire : wires_) wire.throttle(rate, during);
}

const Meter& Link::meter() {
  wires_[kClient].advance(now());
  return wires_[kClient].meter();
}

void Link::hold(Entries::iterator entry, Instant until) {
  auto& [id, state] = *entry;
  state.held_until = std::max(state.held_until.value_or(until), until);
  next_release_ = std::min(next_release_, *state.held_until);
  for (Side from : kSides) {
    std::ranges::copy(wires_[from].withdraw(id, now()), std::back_inserter(state.held[from]));
  }
}

void Link::release_held(Instant at) {
  next_release_ = kNever;
  for (Wire& wire : wires_) wire.advance(at);
  for (auto& [id, entry] : entries_) {
    if (!entry.held_until) continue;
    if (*entry.held_until > at) {
      next_release_ = std::min(next_release_, *entry.held_until);
      continue;
    }
    entry.held_until.reset();
    for (Side from : kSides) {
      for (const Packet& packet : std::exchange(entry.held[from], {})) wires_[from].push(packet);
    }
  }
  settle_all();
}

// Follows any change to a connection: ends it, or watches for what it now needs.
void Link::settle(Entries::iterator entry) {
  auto& [id, state] = *entry;
  if (state.connection.finished()) {
    for (Wire& wire : wires_) wire.withdraw(id, now());
    entries_.erase(entry);
    return;
  }
  for (Side side : kSides) {
    uint32_t wanted = state.connection.wanted_events(side, !state.held_until && !full_[side]);
    Token token{static_cast<Token::Kind>(side), std::to_underlying(id)};
    uint32_t before = std::exchange(state.watched[side], wanted);
    PF_CHECK(poller_.watch(state.connection.fd(side), token.pack(), before, wanted));
  }
}

void Link::settle_all() {
  for (auto entry = entries_.begin(); entry != entries_.end();) settle(entry++);
}

}  // namespace pageferry::link
