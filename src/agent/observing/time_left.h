#pragma once

#include <optional>

#include "core/migration/summary.h"

namespace pageferry {

// Guesses how long a migration has yet to go, postcopy included. Nobody knows how many passes there
// will be, so the guess is rough, but it is steady: it never rises faster than the clock runs.
class TimeLeft {
 public:
  // `last` outlives the agent, and is zero until the first guess.
  explicit TimeLeft(Duration& last) : guess_less_clock_(last) {}

  // Empty until there is something to go by, while the migration waits for something or for its
  // guest to write less, and once it has ended.
  std::optional<Duration> guess(const Summary& summary, Instant now);

 private:
  struct Sample {
    Instant time;
    uint64_t remaining_bytes;
  };

  std::optional<Duration> in_postcopy(const Summary& summary, Instant now);
  Duration time_at_work(const Summary& summary, Instant now) const;

  Instant in_line_until_;
  std::optional<Sample> since_;  // The first of postcopy.
  std::optional<Duration> shown_;
  Duration& guess_less_clock_;
};

}  // namespace pageferry
