#include "link/wire.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace pageferry::link {
namespace {

constexpr uint64_t kMinSliceBytes = 1500;
constexpr Rate kFasterThanLoopback = Rate::gbit(400);

uint64_t whole_segments(const Packet& packet, uint64_t bytes) {
  return bytes - bytes % packet.segment;
}

}  // namespace

Wire::Wire(Rate rate, Duration delay, uint64_t buffer)
    : full_rate_(rate),
      rate_(rate),
      delay_(delay),
      buffer_(buffer),
      delay_bytes_(std::min(rate, kFasterThanLoopback).bytes_in(delay)) {}

void Wire::push(Packet packet) {
  Instant due = packet.at + delay_;
  packet.at = std::max(due, clock_);
  packet.late += packet.at - due;
  in_delay_ += packet.bytes;
  auto place = std::ranges::upper_bound(delayed_, packet.at, {}, &Packet::at);
  delayed_.insert(place, std::move(packet));
  update_full();
}

void Wire::advance(Instant now) {
  if (now >= throttle_ends_) {
    run_until(std::exchange(throttle_ends_, kNever));
    change_rate(full_rate_);
  }
  run_until(now);
  update_full();
}

std::optional<Packet> Wire::pop() {
  if (crossed_.empty()) return std::nullopt;
  Packet packet = std::move(crossed_.front());
  crossed_.pop_front();
  return packet;
}

void Wire::discount(const Packet& slice, uint64_t bytes) {
  meter_.record_repeated({slice.at - rate_.time_for(bytes), slice.at}, bytes, slice.channel);
}

Instant Wire::next_event() const {
  Instant joins = delayed_.empty() ? kNever : delayed_.front().at;
  if (idle()) return joins;
  bool may_overtake = !delayed_.empty() && delayed_.front().goes_first;
  return std::min({time_to_send(slice_bytes()).to, throttle_ends_, may_overtake ? joins : kNever});
}

Instant Wire::next_event_of(uint32_t worker) const {
  Instant first = next_event();
  if (first == kNever) return kNever;
  Instant horizon = std::min(first + kForesight, std::max(first, throttle_ends_));
  Instant free_at = free_at_;
  for (const std::deque<Packet>* packets : {&queues_[0].packets, &delayed_}) {
    for (const Packet& packet : *packets) {
      Instant start = std::max(free_at, packet.at);
      if (start >= horizon) return horizon;
      if (packet.connection.worker == worker) {
        return std::clamp(start + rate_.time_for(first_slice_bytes(packet)), first, horizon);
      }
      free_at = start + rate_.time_for(packet.bytes);
    }
  }
  return horizon;
}

std::vector<Packet> Wire::withdraw(ConnectionId connection, Instant now) {
  advance(now);
  // The time that the transmitter has spent on a withdrawn slice cannot be used again.
  if (!idle() && head().connection == connection) free_at_ = clock_;
  std::vector<Packet> taken;
  auto take = [&](const Packet& packet) {
    if (packet.connection == connection) taken.push_back(packet);
    return packet.connection == connection;
  };
  for (Queue& queue : queues_) std::erase_if(queue.packets, take);
  for (const Packet& packet : taken) count_out(packet);
  size_t were_queued = taken.size();
  std::erase_if(delayed_, take);
  for (const Packet& packet : std::span(taken).subspan(were_queued)) in_delay_ -= packet.bytes;
  update_full();
  return taken;
}

void Wire::throttle(Rate rate, Window during) {
  advance(during.from);
  change_rate(rate);
  throttle_ends_ = during.to;
}

void Wire::count_out(const Packet& packet) {
  queues_[packet.goes_first].bytes -= packet.bytes;
  queued(packet.channel) -= packet.bytes;
}

uint64_t Wire::first_slice_bytes(const Packet& packet) const {
  if (rate_ == kUnshaped) return packet.bytes;
  uint64_t most = std::max({rate_.bytes_in(kSlice), kMinSliceBytes, uint64_t{packet.segment}});
  return packet.bytes <= most ? packet.bytes : whole_segments(packet, most);
}

Window Wire::time_to_send(uint64_t bytes) const {
  Instant start = std::max(free_at_, head().at);
  // Rounded up, so that the link never runs fast.
  double nanoseconds = std::ceil(static_cast<double>(bytes) * 1e9 / rate_.bytes_per_second);
  return {start, start + Duration(static_cast<int64_t>(nanoseconds))};
}

uint64_t Wire::slice_progress() const {
  if (rate_ == kUnshaped) return 0;
  return std::min(rate_.bytes_in(std::max(clock_ - time_to_send(0).from, 0ns)), slice_bytes());
}

void Wire::run_until(Instant now) {
  for (; !delayed_.empty() && delayed_.front().at <= now; delayed_.pop_front()) {
    send_until(delayed_.front().at);
    in_delay_ -= delayed_.front().bytes;
    enqueue(std::move(delayed_.front()));
  }
  send_until(now);
}

void Wire::enqueue(Packet packet) {
  Queue& queue = queues_[packet.goes_first];
  if (packet.goes_first && queue.packets.empty()) interrupt();
  uint64_t leaving = idle() ? 0 : slice_progress();
  bool is_urgent_data = packet.channel == Channel::kUrgent && packet.bytes > 0;
  if (is_urgent_data && queued(Channel::kUrgent) > 0) {
    meter_.extend_bulk_ahead(clock_);
  } else if (is_urgent_data) {
    bool bulk_leaving = leaving > 0 && head().channel == Channel::kBulk;
    uint64_t bulk = queued(Channel::kBulk) - (bulk_leaving ? leaving : 0);
    meter_.record_bulk_ahead(clock_, packet.goes_first ? 0 : bulk);
  }

  uint64_t held =
      queue.bytes - (leaving > 0 && head().goes_first == packet.goes_first ? leaving : 0);
  uint64_t room = buffer_ - std::min(held, buffer_);
  if (packet.bytes > room) {
    Packet fits = packet.take_front(whole_segments(packet, room));
    packet.dropped = true;
    crossed_.push_back(std::exchange(packet, std::move(fits)));
    if (packet.bytes == 0) return;
  }
  queue.bytes += packet.bytes;
  queued(packet.channel) += packet.bytes;
  queue.packets.push_back(std::move(packet));
  meter_.record_queue(clock_, depth() - leaving);
}

// Ends the present slice with the segments that have left so far.
void Wire::interrupt() {
  uint64_t gone = idle() ? 0 : whole_segments(head(), slice_progress());
  if (gone > 0) send(gone);
  free_at_ = std::max(free_at_, clock_);
}

void Wire::send(uint64_t bytes) {
  Window busy = time_to_send(bytes);
  meter_.record_queue(busy.from, depth());
  meter_.record_sent(busy, bytes, head().channel);
  free_at_ = busy.to;

  std::deque<Packet>& packets = queues_[head().goes_first].packets;
  Packet& slice = crossed_.emplace_back(packets.front().take_front(bytes));
  slice.at = busy.to;
  count_out(slice);
  if (packets.front().bytes == 0) packets.pop_front();
}

void Wire::send_until(Instant now) {
  clock_ = std::max(clock_, now);
  while (!idle() && time_to_send(slice_bytes()).to <= clock_) send(slice_bytes());
}

void Wire::change_rate(Rate rate) {
  interrupt();
  rate_ = rate;
}

void Wire::update_full() {
  full_ = depth() + in_delay_ >= delay_bytes_ + (full_ ? kRoomBytes : kFullBytes);
}

}  // namespace pageferry::link
