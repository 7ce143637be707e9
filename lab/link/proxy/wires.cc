#include "link/proxy/wires.h"

#include <algorithm>

#include "os/wait.h"

namespace pageferry::link {

Wires::Outlook Wires::exchange(uint32_t worker, PacketsBySide& packets) {
  std::lock_guard lock(mutex_);
  Instant at = now();
  Outlook outlook;
  for (Side from : kSides) {
    Wire& wire = wires_[from];
    for (const Packet& packet : packets[from]) wire.push(packet);
    wire.advance(at);
    while (auto slice = wire.pop()) crossed_[slice->connection.worker][from].push_back(*slice);
    packets[from].clear();
    packets[from].swap(crossed_[worker][from]);
    outlook.next_event = std::min(outlook.next_event, wire.next_event_of(worker));
    outlook.full[from] = wire.full();
  }
  return outlook;
}

PacketsBySide Wires::withdraw(ConnectionId connection) {
  std::lock_guard lock(mutex_);
  return {wires_[kClient].withdraw(connection, now()), wires_[kTarget].withdraw(connection, now())};
}

void Wires::throttle(Rate rate, Window during) {
  std::lock_guard lock(mutex_);
  for (Wire& wire : wires_) wire.throttle(rate, during);
}

Meter Wires::meter() {
  std::lock_guard lock(mutex_);
  wires_[kClient].advance(now());
  return wires_[kClient].meter();
}

}  // namespace pageferry::link
