#pragma once

#include <cstdint>

namespace pageferry::guest {

// SplitMix64's finaliser: a bijection in which every bit affects every other.
constexpr uint64_t mix(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// The seed of stream number `index` of those that `seed` stands for.
constexpr uint64_t derive(uint64_t seed, uint64_t index) { return mix(mix(seed) + index + 1); }

// SplitMix64. Its whole state is one word, so it is cheap to save.
class Random {
 public:
  Random() = default;
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15); }
  uint64_t below(uint64_t bound) { return (static_cast<__uint128_t>(next()) * bound) >> 64; }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }  // In [0, 1).

 private:
  uint64_t state_ = 0;
};

// Where `index` lands when the numbers below `count` are shuffled by `key`. It needs no table, so
// a hot set can move at no cost.
uint64_t shuffle(uint64_t index, uint64_t count, uint64_t key);

// Draws ranks below `count`, rank r with a weight of exactly (r + 1)^-theta, for 0 < theta < 1.
class Zipf {
 public:
  Zipf(uint64_t count, double theta);

  uint64_t draw(Random& random) const;

 private:
  double area(double x) const;

  double count_;
  double theta_;
  double first_area_;
  double last_area_;
};

}  // namespace pageferry::guest
