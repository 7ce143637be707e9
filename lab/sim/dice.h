#pragma once

#include <cmath>
#include <initializer_list>

#include "base/units.h"
#include "guest/random.h"

namespace pageferry::sim {

// The only source of chance in a run.
class Dice : public guest::Random {
 public:
  using Random::Random;

  bool one_in(uint64_t count) { return below(count) == 0; }
  uint64_t between(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  Duration up_to(Duration most) { return Duration(below(most.count() + 1)); }

  // Each order of magnitude is as likely as any other. `least` is not zero.
  uint64_t spread(uint64_t least, uint64_t most) {
    return static_cast<uint64_t>(least * std::pow((most + 1.0) / least, fraction()));
  }
  Duration spread(Duration least, Duration most) {
    return Duration(spread(least.count(), most.count()));
  }

  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
};

}  // namespace pageferry::sim
