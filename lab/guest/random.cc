#include "guest/random.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace pageferry::guest {

// A Feistel network permutes the next power of four; repeating it walks back into range.
uint64_t shuffle(uint64_t index, uint64_t count, uint64_t key) {
  int half_bits = (std::bit_width(count - 1) + 1) / 2;
  uint64_t mask = (uint64_t{1} << half_bits) - 1;
  do {
    uint64_t left = index >> half_bits;
    uint64_t right = index & mask;
    for (uint64_t round = 0; round < 4; ++round) {
      left = std::exchange(right, left ^ (mix(key + 4 * right + round) & mask));
    }
    index = left << half_bits | right;
  } while (index >= count);
  return index;
}

Zipf::Zipf(uint64_t count, double theta)
    : count_(static_cast<double>(count)),
      theta_(theta),
      first_area_(area(1.5) - 1),
      last_area_(area(count_ + 0.5)) {}

// The integral of the weight from 1 to x.
double Zipf::area(double x) const { return std::expm1((1 - theta_) * std::log(x)) / (1 - theta_); }

// Rejection-inversion, after Hörmann and Derflinger (1996).
uint64_t Zipf::draw(Random& random) const {
  for (;;) {
    double u = first_area_ + random.fraction() * (last_area_ - first_area_);
    double x = std::exp(std::log1p(u * (1 - theta_)) / (1 - theta_));
    double k = std::clamp(std::round(x), 1.0, count_);
    if (x >= k || u >= area(k + 0.5) - std::pow(k, -theta_)) return static_cast<uint64_t>(k) - 1;
  }
}

}  // namespace pageferry::guest
