#pragma once

#include <array>
#include <cstdint>
#include <functional>

namespace pageferry {

// Stands for a peer's certificate, and all those that vouch for it.
using ChainDigest = std::array<uint8_t, 32>;

// Says whether a chain passes a handshake whatever its dates are. All else is checked as ever. The
// thread that shakes hands calls it.
using Acquaintance = std::function<bool(const ChainDigest&)>;

struct PeerChain {
  ChainDigest digest;
  bool is_out_of_date;  // By this host's clock, so that it has passed only as an acquaintance.
};

}  // namespace pageferry
