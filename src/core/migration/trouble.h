#pragma once

#include <optional>
#include <string_view>

#include "wire/frames.h"

namespace pageferry {

// Why a step keeps failing, for the status. The step is tried again and again, so a reason that is
// not repeated no longer holds.
class Trouble {
 public:
  void note(std::string_view reason, Instant now) {
    reason_ = reason;
    until_ = now + kLongestRetry;
  }
  std::optional<std::string_view> reason(Instant now) const {
    return now < until_ ? std::optional(reason_.view()) : std::nullopt;
  }

 private:
  static constexpr Duration kLongestRetry = 2s;

  wire::Reason reason_;
  Instant until_;
};

}  // namespace pageferry
