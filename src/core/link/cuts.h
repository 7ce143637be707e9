#pragma once

#include <array>
#include <optional>
#include <span>

#include "core/driving.h"

namespace pageferry {

// When a migration's channels have lost lanes. No decision rests on it. A cut is over when the
// first lane is back, which shows that the path works: the others may stand by for long, or not be
// needed.
class Cuts {
 public:
  static constexpr size_t kKept = 64;

  struct Cut {
    Channel channel = Channel::kUrgent;
    size_t lanes = 0;  // The most that were down at once.
    Instant from;
    Instant until = kNever;  // When the first of them was back.
  };

  // This many of the channel's lanes are down from now on.
  void handle_missing(Channel channel, size_t lanes, Instant now);

  // In no order. Once there are too many, a new cut replaces the shortest.
  std::span<const Cut> kept() const { return std::span(cuts_).first(size_); }

 private:
  std::array<Cut, kKept> cuts_;
  size_t size_ = 0;
  // By channel.
  std::array<std::optional<size_t>, 2> open_;
  std::array<size_t, 2> missing_{};
};

}  // namespace pageferry
