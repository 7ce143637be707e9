#include "link/wire.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pageferry::link {
namespace {

constexpr uint64_t kMinSliceBytes = 1500;

}  // namespace

void Wire::push(Packet packet) {
  advance(packet.at);
  packet.at = clock_;
  uint64_t leaving = queue_.empty() ? 0 : slice_progress();
  if (packet.channel == Channel::kUrgent && packet.bytes > 0 && queued(Channel::kUrgent) == 0) {
    bool bulk_leaving = leaving > 0 && queue_.front().channel == Channel::kBulk;
    meter_.record_bulk_ahead(clock_, queued(Channel::kBulk) - (bulk_leaving ? leaving : 0));
  }
  queue_.push_back(packet);
  queued(packet.channel) += packet.bytes;
  meter_.record_queue(clock_, depth() - leaving);
  if (depth() >= kFullBytes) full_ = true;
}

void Wire::advance(Instant now) {
  if (now >= throttle_ends_) change_rate(full_rate_, std::exchange(throttle_ends_, kNever));
  send_until(now);
  if (depth() <= kRoomBytes) full_ = false;
}

std::optional<Packet> Wire::pop(Instant now) {
  if (in_flight_.empty() || in_flight_.front().at > now) return std::nullopt;
  Packet packet = in_flight_.front();
  in_flight_.pop_front();
  return packet;
}

Instant Wire::next_event() const {
  Instant due = in_flight_.empty() ? kNever : in_flight_.front().at;
  if (queue_.empty()) return due;
  Instant sent = std::min(time_to_send(slice_bytes()).to, throttle_ends_);
  return std::min(due, full_ ? sent : sent + delay_);
}

std::vector<Packet> Wire::withdraw(ConnectionId connection, Instant now) {
  advance(now);
  // The time that the transmitter has spent on a withdrawn slice cannot be used again.
  if (!queue_.empty() && queue_.front().connection == connection) free_at_ = clock_;
  std::vector<Packet> taken;
  std::erase_if(queue_, [&](const Packet& packet) {
    if (packet.connection == connection) taken.push_back(packet);
    return packet.connection == connection;
  });
  for (const Packet& packet : taken) queued(packet.channel) -= packet.bytes;
  if (depth() <= kRoomBytes) full_ = false;
  return taken;
}

void Wire::throttle(Rate rate, Window during) {
  advance(during.from);
  change_rate(rate, during.from);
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

void Wire::send(uint64_t bytes) {
  Window busy = time_to_send(bytes);
  meter_.record_queue(busy.from, depth());
  meter_.record_sent(busy, bytes);
  free_at_ = busy.to;

  Packet& head = queue_.front();
  queued(head.channel) -= bytes;
  head.bytes -= bytes;
  in_flight_.push_back({.connection = head.connection,
                        .channel = head.channel,
                        .bytes = bytes,
                        .last = head.last && head.bytes == 0,
                        .at = busy.to + delay_});
  if (head.bytes == 0) queue_.pop_front();
}

void Wire::send_until(Instant now) {
  clock_ = std::max(clock_, now);
  while (!queue_.empty() && time_to_send(slice_bytes()).to <= clock_) send(slice_bytes());
}

void Wire::change_rate(Rate rate, Instant at) {
  send_until(at);
  if (!queue_.empty() && slice_progress() > 0) send(slice_progress());
  free_at_ = std::max(free_at_, clock_);
  rate_ = rate;
}

}  // namespace pageferry::link
