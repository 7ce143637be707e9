#pragma once

#include <optional>
#include <string_view>

#include "wire/frames.h"

namespace pageferry {

// Why a step keeps failing, for the status. The step is tried again and again, so one failure is
// no news, and a reason that is not repeated no longer holds.
class Trouble {
 public:
  void note(std::string_view reason, Instant now) {
    if (now >= latest_ + kLongestRetry) since_ = now;
    reason_ = reason;
    latest_ = now;
  }
  std::optional<std::string_view> reason(Instant now) const {
    bool lasts = latest_ - since_ >= kShortestTrouble && now < latest_ + kLongestRetry;
    return lasts ? std::optional(reason_.view()) : std::nullopt;
  }

 private:
  static constexpr Duration kShortestTrouble = 100ms;
  static constexpr Duration kLongestRetry = 2s;

  wire::Reason reason_;
  Instant since_;
  Instant latest_;
};

}  // namespace pageferry
