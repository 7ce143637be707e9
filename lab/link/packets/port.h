#pragma once

#include <cstdint>
#include <vector>

#include "link/packet.h"
#include "os/fd.h"

namespace pageferry::link {

// A host, at one end of the link of packets.
struct Port {
  std::vector<Fd> queues;  // Those of its TUN device.
  uint32_t address = 0;    // In the network's byte order.
  Side side = kClient;
  bool is_tenant = false;
};

}  // namespace pageferry::link
