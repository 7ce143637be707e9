#include "link/proxy/wires.h"

#include <algorithm>

#include "os/wait.h"

namespace pageferry::link {

// The lock is held for far less time than it takes to sleep and be woken.
std::unique_lock<std::mutex> Wires::lock() {
  for (Instant give_up = now() + 50us; now() < give_up;) {
    if (mutex_.try_lock()) return {mutex_, std::adopt_lock};
  }
  return std::unique_lock(mutex_);
}

Wires::Outlook Wires::exchange(uint32_t worker, PacketsBySide& packets) {
  auto locked = lock();
  Instant at = now();
  Outlook outlook;
  for (Side from : kSides) {
    Wire& wire = wires_[from];
    for (const Packet& packet : packets[from]) wire.push(packet);
    wire.advance(at);
    while (auto slice = wire.pop()) crossed_[slice->connection.worker][from].push_back(*slice);
    packets[from].clear();
    packets[from].swap(crossed_[worker][from]);
    outlook.next_event = std::min(outlook.next_event, wire.next_event());
    outlook.full[from] = wire.full();
  }
  return outlook;
}

PacketsBySide Wires::withdraw(ConnectionId connection) {
  auto locked = lock();
  return {wires_[kClient].withdraw(connection, now()), wires_[kTarget].withdraw(connection, now())};
}

void Wires::throttle(Rate rate, Window during) {
  auto locked = lock();
  for (Wire& wire : wires_) wire.throttle(rate, during);
}

Meter Wires::meter() {
  auto locked = lock();
  wires_[kClient].advance(now());
  return wires_[kClient].meter();
}

}  // namespace pageferry::link
