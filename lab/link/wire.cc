#include "link/wire.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pageferry::link {
namespace {

constexpr uint64_t kMinSliceBytes = 1500;
constexpr Rate kFasterThanLoopback = Rate::gbit(400);

}  // namespace

Wire::Wire(Rate rate, Duration delay)
    : full_rate_(rate),
      rate_(rate),
      delay_(delay),
      delay_bytes_(std::min(rate, kFasterThanLoopback).bytes_in(delay)) {}

void Wire::push(Packet packet) {
  packet.at = std::max(packet.at + delay_, clock_);
  delayed_.insert(std::ranges::upper_bound(delayed_, packet.at, {}, &Packet::at), packet);
  in_delay_ += packet.bytes;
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
  Packet packet = crossed_.front();
  crossed_.pop_front();
  return packet;
}

Instant Wire::next_event() const {
  if (!queue_.empty()) return std::min(time_to_send(slice_bytes()).to, throttle_ends_);
  return delayed_.empty() ? kNever : delayed_.front().at;
}

std::vector<Packet> Wire::withdraw(ConnectionId connection, Instant now) {
  advance(now);
  // The time that the transmitter has spent on a withdrawn slice cannot be used again.
  if (!queue_.empty() && queue_.front().connection == connection) free_at_ = clock_;
  std::vector<Packet> taken;
  auto take = [&](const Packet& packet, uint64_t& count) {
    if (packet.connection != connection) return false;
    taken.push_back(packet);
    count -= packet.bytes;
    return true;
  };
  std::erase_if(queue_, [&](const Packet& packet) { return take(packet, queued(packet.channel)); });
  std::erase_if(delayed_, [&](const Packet& packet) { return take(packet, in_delay_); });
  update_full();
  return taken;
}

void Wire::throttle(Rate rate, Window during) {
  advance(during.from);
  change_rate(rate);
  throttle_ends_ = during.to;
}

uint64_t Wire::slice_bytes() const {
  if (rate_ == kUnshaped) return queue_.front().bytes;
  return std::min(queue_.front().bytes, std::max(rate_.bytes_in(kSlice), kMinSliceBytes));
}

Window Wire::time_to_send(uint64_t bytes) const {
  Instant start = std::max(free_at_, queue_.front().at);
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
    enqueue(delayed_.front());
  }
  send_until(now);
}

void Wire::enqueue(const Packet& packet) {
  uint64_t leaving = queue_.empty() ? 0 : slice_progress();
  if (packet.channel == Channel::kUrgent && packet.bytes > 0 && queued(Channel::kUrgent) == 0) {
    bool bulk_leaving = leaving > 0 && queue_.front().channel == Channel::kBulk;
    meter_.record_bulk_ahead(clock_, queued(Channel::kBulk) - (bulk_leaving ? leaving : 0));
  }
  queue_.push_back(packet);
  queued(packet.channel) += packet.bytes;
  meter_.record_queue(clock_, depth() - leaving);
}

void Wire::send(uint64_t bytes) {
  Window busy = time_to_send(bytes);
  meter_.record_queue(busy.from, depth());
  meter_.record_sent(busy, bytes);
  free_at_ = busy.to;

  Packet& head = queue_.front();
  queued(head.channel) -= bytes;
  head.bytes -= bytes;
  crossed_.push_back({.connection = head.connection,
                      .channel = head.channel,
                      .bytes = bytes,
                      .last = head.last && head.bytes == 0,
                      .at = busy.to});
  if (head.bytes == 0) queue_.pop_front();
}

void Wire::send_until(Instant now) {
  clock_ = std::max(clock_, now);
  while (!queue_.empty() && time_to_send(slice_bytes()).to <= clock_) send(slice_bytes());
}

void Wire::change_rate(Rate rate) {
  if (!queue_.empty() && slice_progress() > 0) send(slice_progress());
  free_at_ = std::max(free_at_, clock_);
  rate_ = rate;
}

void Wire::update_full() {
  full_ = depth() + in_delay_ >= delay_bytes_ + (full_ ? kRoomBytes : kFullBytes);
}

}  // namespace pageferry::link
