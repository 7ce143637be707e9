#include "link/packets/readers.h"

#include <algorithm>
#include <utility>

namespace pageferry::link {
namespace {

// Devices take turns by bytes. By packets, a reader that falls behind would give a host's
// acknowledgements no more turns than another's trains, and they would queue in their device.
constexpr uint64_t kTurnBytes = 60'000;
constexpr uint64_t kBytesPerRead = 2000;  // What the call itself costs.

}  // namespace

Readers::Readers(std::span<const Port> ports, DatagramPool& pool, uint32_t first_core, bool spin)
    : pool_(pool), spin_(spin) {
  for (uint32_t index = 0; index < ports.front().queues.size(); ++index) {
    std::vector<Queue> queues;
    for (const Port& port : ports) queues.push_back({&port, &port.queues[index], now()});
    threads_.emplace_back([=, this](const std::stop_token& stop) {
      if (spin) take_core(first_core + index);
      run(stop, queues);
    });
  }
}

Readers::~Readers() {
  for (std::jthread& thread : threads_) thread.request_stop();
  stop_.ring();
}

void Readers::collect(std::vector<Arrival>& arrivals) {
  if (!has_arrivals_) return;
  std::lock_guard lock(mutex_);
  arrivals.swap(arrivals_);
  has_arrivals_ = false;
  if (!spin_) bell_.clear();
}

void Readers::run(const std::stop_token& stop, std::vector<Queue> queues) {
  std::vector<pollfd> fds = {{stop_.fd(), POLLIN}};
  for (const Queue& queue : queues) fds.push_back({queue.tun->get(), POLLIN});
  std::shared_ptr<Datagram> next = pool_.take();
  while (!stop.stop_requested()) {
    bool idle = true;
    for (Queue& queue : queues) {
      if (read(queue, next)) idle = false;
    }
    if (idle && !spin_) wait_for(fds);
  }
}

bool Readers::read(Queue& queue, std::shared_ptr<Datagram>& next) {
  uint64_t bytes = 0;
  while (bytes < kTurnBytes) {
    Instant began = now();
    // Tenants send zeros, and copying those would only hold up the mover's packets.
    if (!next->read_from(*queue.tun, /*with_payload=*/!queue.port->is_tenant)) {
      queue.found_empty = began;
      break;
    }
    Instant read_at = now();
    std::optional<Instant> stamp = next->stamp(read_at);
    // A stamp is older than `found_empty` if the sender was held up, which is not the link's doing.
    Instant earliest = std::max(stamp.value_or(Instant()), queue.found_empty);
    // TCP refreshes its clock to send data, but a bare acknowledgement may carry an old time.
    Instant at = stamp && next->payload_bytes() > 0 ? earliest : read_at;
    bytes += kBytesPerRead + next->payload_bytes();
    hand_over({queue.port, std::move(next), at, at - earliest});
    next = pool_.take();
  }
  return bytes > 0;
}

void Readers::hand_over(Arrival arrival) {
  std::lock_guard lock(mutex_);
  arrivals_.push_back(std::move(arrival));
  if (!has_arrivals_.exchange(true) && !spin_) bell_.ring();
}

}  // namespace pageferry::link
