#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace pageferry {

// The host's cap on the postcopy of one domain's move.
//
// Only a manager can order that postcopy, or give the move up. So the cap merely keeps the agent
// from asking for the order, and has the guest slowed meanwhile. If that does not help, the guest
// is let run again, and precopy goes on for as long as the manager lets it.
class DomainCap {
 public:
  explicit DomainCap(std::optional<Duration> most) : most_(most) {}

  const std::optional<Duration>& most() const { return most_; }
  bool allows(Duration forecast) const { return !most_ || forecast <= *most_; }

  // Call it while precopy has done what it can, and postcopy is permitted.
  void handle_forecast(Duration forecast, Instant now) {
    if (allows(forecast) || throttles_until_) return;
    throttles_until_ = now + std::max(kLeastPatience, kPatience * std::min(forecast, kLongest));
  }

  // It lasts when the cap is met, since the manager may take seconds to give its order.
  bool wants_throttle(Instant now) const { return now < throttles_until_; }

 private:
  // As PostcopyCap has them for other VMs.
  static constexpr int kPatience = 10;
  static constexpr Duration kLeastPatience = 1min;
  static constexpr Duration kLongest = 24h;

  std::optional<Duration> most_;
  std::optional<Instant> throttles_until_;
};

}  // namespace pageferry
