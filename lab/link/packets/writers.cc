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

void Writers::write(size_t stream, const Fd& tun, Packet packet) {
  std::lock_guard lock(mutex_);
  if (stream >= streams_.size()) streams_.resize(stream + 1);
  streams_[stream].push_back({&tun, std::move(packet)});
  if (streams_[stream].size() == 1) make_ready(streams_[stream]);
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
  while (!stop.stop_requested()) {
    if (spin_ && !any_ready_) continue;
    std::unique_lock lock(mutex_);
    if (!spin_) became_ready_.wait(lock, stop, [&] { return !ready_.empty(); });
    if (ready_.empty()) continue;
    Stream& stream = *ready_.front();
    ready_.pop_front();
    any_ready_ = !ready_.empty();
    auto [tun, packet] = std::move(stream.front());
    lock.unlock();

    packet.datagram->write_to(*tun, packet.offset, packet.bytes);
    Instant written = now();
    packet.datagram.reset();

    lock.lock();
    errors_.record(packet, written);
    stream.pop_front();
    if (!stream.empty()) make_ready(stream);
  }
}

void Writers::make_ready(Stream& stream) {
  ready_.push_back(&stream);
  any_ready_ = true;
  if (!spin_) became_ready_.notify_one();
}

}  // namespace pageferry::link
