#include "link/packets/writers.h"

#include "link/packets/datagram.h"

namespace pageferry::link {

Writers::Writers(uint32_t threads, uint32_t first_core, bool spin) : spin_(spin) {
  for (uint32_t index = 0; index < threads; ++index) {
    threads_.emplace_back([=, this](const std::stop_token& stop) {
      if (spin) take_core(first_core + index);
      run(stop);
    });
  }
}

void Writers::write(size_t number, const Fd& tun, Packet packet) {
  std::lock_guard lock(mutex_);
  if (number >= streams_.size()) streams_.resize(number + 1);
  Stream& stream = streams_[number];
  stream.tun = &tun;
  stream.packets.push_back(std::move(packet));
  if (stream.packets.size() == 1) make_ready(stream);
}

Errors Writers::errors() {
  std::lock_guard lock(mutex_);
  return errors_;
}

void Writers::forget_errors() {
  std::lock_guard lock(mutex_);
  errors_ = {};
}

void Writers::run(const std::stop_token& stop) {
  for (std::vector<Packet> joined; !stop.stop_requested(); joined.clear()) {
    if (spin_ && !any_ready_) continue;
    std::unique_lock lock(mutex_);
    if (!spin_) became_ready_.wait(lock, stop, [&] { return !ready_.empty(); });
    if (ready_.empty()) continue;
    Stream& stream = *ready_.front();
    ready_.pop_front();
    any_ready_ = !ready_.empty();
    for (Packet& packet : stream.packets) {
      if (!joined.empty() && !Datagram::can_join(joined, packet)) break;
      joined.push_back(std::move(packet));
    }
    const Fd& tun = *stream.tun;
    lock.unlock();

    Datagram::write(tun, joined);
    Instant written = now();

    lock.lock();
    for (const Packet& packet : joined) {
      errors_.record(packet, written);
      stream.packets.pop_front();
    }
    if (!stream.packets.empty()) make_ready(stream);
  }
}

void Writers::make_ready(Stream& stream) {
  ready_.push_back(&stream);
  any_ready_ = true;
  if (!spin_) became_ready_.notify_one();
}

}  // namespace pageferry::link
