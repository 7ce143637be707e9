#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <string>

namespace pageferry {

// Stands for a peer's certificate, and all those that vouch for it.
using ChainDigest = std::array<uint8_t, 32>;

struct PeerChain {
  ChainDigest digest{};
  std::string name;
  std::chrono::sys_seconds expiry;  // Of the certificate in it that expires first.
  // By this host's clock, so that it has passed only as an acquaintance.
  bool is_out_of_date = false;
};

// Says whether a chain passes a handshake whatever its dates are. All else is checked as ever. The
// thread that shakes hands calls it.
using Acquaintance = std::function<bool(const PeerChain&)>;

}  // namespace pageferry
