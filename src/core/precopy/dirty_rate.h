#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/units.h"

namespace pageferry {

// How fast the guest changes its memory, as precopy sees it: a block counts once in each pass,
// however often it was written. It is known from the end of the second pass.
class DirtyRate {
 public:
  void handle_pass(Duration length, uint64_t changed_bytes) {
    std::optional<Duration> before = std::exchange(last_length_, length);
    // On average, two sweeps reach a block the mean of their lengths apart.
    if (before && *before + length > 0s) {
      rate_ = Rate{static_cast<double>(changed_bytes) / to_seconds(*before + length) * 2};
    }
  }

  std::optional<Rate> get() const { return rate_; }

 private:
  std::optional<Duration> last_length_;
  std::optional<Rate> rate_;
};

}  // namespace pageferry
