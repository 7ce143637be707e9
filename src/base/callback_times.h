#pragma once

#include <array>

#include "base/units.h"

namespace pageferry {

// The parts of its callbacks that a VMM has named, in the order of pageferry_step. One that it has
// not named is empty.
struct StepTimes {
  struct Span {
    Instant from, until;
    bool operator==(const Span&) const = default;
  };

  Span saving, manager, checking_disks, marking_disks;

  std::array<Span*, 4> all() { return {&saving, &manager, &checking_disks, &marking_disks}; }
  bool operator==(const StepTimes&) const = default;
};

// When a VMM ran the callbacks of one command, by its own reading of CLOCK_MONOTONIC. Only a pause
// has the two times in the middle. Otherwise they are the same as `began` and `ended`.
struct CallbackTimes {
  Instant began;
  Instant stopped;  // The guest ran on until then.
  Instant between;  // The first of two callbacks returned.
  Instant ended;
  StepTimes steps{};  // These travel in a message of their own.

  bool operator==(const CallbackTimes&) const = default;
};

}  // namespace pageferry
