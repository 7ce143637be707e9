#include "link/proxy/worker.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.h"

namespace pageferry::link {
namespace {

// Any other token is twice a connection's number, plus the side.
constexpr uint64_t kMailboxToken = UINT64_MAX;

}  // namespace

Worker::Worker(uint32_t index, Wires& wires, const Link::Options& options)
    : index_(index), wires_(wires), options_(options), thread_([this] { run(); }) {}

Worker::~Worker() {
  mailbox_.call([this] { stopped_ = true; });
}

void Worker::adopt(const Route& route, std::vector<Caller> callers, std::span<const Fault> faults) {
  if (callers.empty()) return;
  std::vector<std::pair<ConnectionId, Connection>> fresh;
  for (Caller& caller : callers) {
    ConnectionId id{index_, adopted_++};
    fresh.emplace_back(id, Connection(id, route, std::move(caller)));
  }
  mailbox_.call([&] {
    for (auto& [id, connection] : fresh) {
      auto entry = entries_.emplace(id, Entry{std::move(connection)}).first;
      // As in TCP's handshake, the client may send after one round trip, and the target then hears.
      entry->second.held[kClient].push_back({.connection = id, .channel = route.channel});
      hold(entry, now() + 2 * options_.delay);
      for (const Fault& fault : faults) apply(fault, entry);
      settle(entry);
    }
  });
}

void Worker::inject(const Fault& fault) {
  mailbox_.call([&] {
    for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) apply(fault, entry);
    settle_all();
  });
}

void Worker::add_errors_to(Errors& sum) {
  mailbox_.call([&] { sum.add(errors_); });
}

void Worker::forget_errors() {
  mailbox_.call([&] { errors_ = {}; });
}

void Worker::run() {
  if (options_.spin) take_core(index_);
  PF_CHECK(poller_.watch(mailbox_.fd(), kMailboxToken, 0, EPOLLIN));
  for (Instant polled = now(); !stopped_;) {
    Instant polled_before = std::exchange(polled, now());
    Instant deadline = options_.spin ? Instant() : std::min(outlook_.next_event, next_release_);
    for (const epoll_event& event : poller_.wait(deadline)) {
      if (event.data.u64 == kMailboxToken) {
        mailbox_.serve();
      } else {
        // A thread that has slept cannot tell how long it took to wake.
        serve(event.data.u64, options_.spin ? polled_before : kNever);
      }
      // Reading can wait for a whole delay, but delivering cannot wait at all.
      exchange();
    }
    if (now() >= next_release_) release_held();
    if (now() >= outlook_.next_event) exchange();
  }
}

void Worker::serve(uint64_t token, Instant found_empty) {
  auto entry = entries_.find({index_, static_cast<uint32_t>(token / 2)});
  if (entry == entries_.end()) return;
  auto side = static_cast<Side>(token % 2);
  Connection& connection = entry->second.connection;
  Watch& watch = entry->second.watches[side];
  if (watch.events & (EPOLLIN | EPOLLRDHUP)) {
    if (std::optional<Packet> packet = connection.read(side, options_.rate)) {
      // The kernel gives the time of the last byte. The first may have come soon after we looked.
      Instant earliest = std::max(watch.not_before, found_empty);
      if (earliest < packet->at) packet->late = packet->at - earliest;
      packet->at = watch.not_before = std::max(packet->at, watch.not_before);
      packets_[side].push_back(*packet);
    }
  }
  if (watch.events & EPOLLOUT) connection.write(opposite(side));
  settle(entry);
}

void Worker::exchange() {
  Wires::Outlook before = std::exchange(outlook_, wires_.exchange(index_, packets_));
  for (Side from : kSides) deliver(from);
  if (outlook_.full != before.full) settle_all();
}

// All that has crossed for a connection goes in one write, so the further behind a worker falls,
// the less each byte costs it.
void Worker::deliver(Side from) {
  for (const Packet& packet : packets_[from]) {
    auto entry = entries_.find(packet.connection);
    if (entry != entries_.end()) entry->second.connection.arrive(from, packet);
  }
  for (const Packet& packet : packets_[from]) {
    auto entry = entries_.find(packet.connection);
    if (entry == entries_.end()) continue;
    entry->second.connection.write(from);
    errors_.record(packet, now());
    settle(entry);
  }
  packets_[from].clear();
}

void Worker::apply(const Fault& fault, Entries::iterator entry) {
  Connection& connection = entry->second.connection;
  if (fault.channel && fault.channel != connection.channel()) return;
  switch (fault.kind) {
    case Fault::Kind::kReset:
      return connection.reset();
    case Fault::Kind::kBlackhole:
      hold(entry, kNever);
      return connection.blackhole();
    case Fault::Kind::kStall:
      return hold(entry, std::max(fault.until, now()));
    case Fault::Kind::kCorrupt:
      return connection.corrupt();
  }
}

void Worker::hold(Entries::iterator entry, Instant until) {
  auto& [id, state] = *entry;
  state.held_until = std::max(state.held_until.value_or(until), until);
  next_release_ = std::min(next_release_, *state.held_until);
  PacketsBySide taken = wires_.withdraw(id);
  for (Side from : kSides) std::ranges::copy(taken[from], std::back_inserter(state.held[from]));
}

// What was held goes on as of the end of the hold, so that the wire knows if we come late.
void Worker::release_held() {
  Instant at = now();
  next_release_ = kNever;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    Entry& state = entry->second;
    Instant until = state.held_until.value_or(kNever);
    if (until > at) {
      next_release_ = std::min(next_release_, until);
      ++entry;
      continue;
    }
    state.held_until.reset();
    for (Side from : kSides) {
      for (Packet packet : std::exchange(state.held[from], {})) {
        packet.at = until;
        packets_[from].push_back(packet);
      }
    }
    settle(entry++, until);
  }
  exchange();
}

// Follows any change to a connection: ends it, or watches for what it now needs.
void Worker::settle(Entries::iterator entry, Instant changed_at) {
  auto& [id, state] = *entry;
  if (state.connection.finished()) {
    wires_.withdraw(id);
    entries_.erase(entry);
    return;
  }
  for (Side side : kSides) {
    Watch& watch = state.watches[side];
    uint32_t wanted =
        state.connection.wanted_events(side, !state.held_until && !outlook_.full[side]);
    if (wanted & ~watch.events & EPOLLIN) watch.not_before = changed_at;
    uint64_t token = uint64_t{id.number} * 2 + side;
    PF_CHECK(poller_.watch(state.connection.fd(side), token, watch.events, wanted));
    watch.events = wanted;
  }
}

void Worker::settle_all() {
  for (auto entry = entries_.begin(); entry != entries_.end();) settle(entry++);
}

}  // namespace pageferry::link
