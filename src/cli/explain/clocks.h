#pragma once

#include <map>
#include <optional>

#include "pageferry/v1/recording.pb.h"

namespace pageferry::cli {

// Tells what the source's clock said when the destination's said some time, as NTP would: from the
// requests that went one way and the frames that came back. Times are in nanoseconds.
class Clocks {
 public:
  // `round_trip` is the shortest, or 0 if it is not known. `guess` is how far the source's clock is
  // taken to be ahead if the traces do not have messages of both directions in common.
  Clocks(const v1::Traces& traces, double round_trip, double guess);

  // It never runs backwards.
  double at_source(double at_destination) const;
  // False if it rests on the guess.
  bool is_measured() const { return is_measured_; }

 private:
  std::map<double, double> at_source_;  // Some times of the destination's, and never none.
  bool is_measured_;
};

}  // namespace pageferry::cli
