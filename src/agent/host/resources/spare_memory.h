#pragma once

#include <algorithm>
#include <cstdint>

#include "base/synchronized.h"

namespace pageferry {

// Shares out the memory that migrations can do without, so that together they never take more than
// half of what the host has available. They take theirs only as they need it, so a share counts in
// full for as long as it lives. Any thread may use it.
class SpareMemory {
 public:
  class Share {
   public:
    // `available` is what the host has now.
    Share(SpareMemory& spare, uint64_t wanted, uint64_t available)
        : spare_(spare), bytes_(spare.promised_.with([&](uint64_t& promised) {
            uint64_t bytes = std::min(wanted, available / 2 - std::min(available / 2, promised));
            promised += bytes;
            return bytes;
          })) {}
    Share(const Share&) = delete;
    ~Share() {
      spare_.promised_.with([&](uint64_t& promised) { promised -= bytes_; });
    }

    uint64_t bytes() const { return bytes_; }

   private:
    SpareMemory& spare_;
    const uint64_t bytes_;
  };

 private:
  Synchronized<uint64_t> promised_;
};

}  // namespace pageferry
