#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pageferry {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::steady_clock::time_point;
inline constexpr Instant kNever = Instant::max();

// Whether a time from a peer or a VMM is safe to compute with. The limit is 73 years after boot.
constexpr bool is_plausible(Instant time) {
  return time >= Instant() && time <= Instant(Duration::max() / 4);
}

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

constexpr double to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// The speed of a link.
struct Rate {
  double bytes_per_second = 0;

  static constexpr Rate gbit(double gbit) { return {gbit * 1e9 / 8}; }
  constexpr double as_gbit() const { return bytes_per_second * 8 / 1e9; }
  constexpr Duration time_for(uint64_t bytes) const {
    return from_seconds(static_cast<double>(bytes) / bytes_per_second);
  }
  constexpr uint64_t bytes_in(Duration time) const {
    return static_cast<uint64_t>(to_seconds(time) * bytes_per_second);
  }
  constexpr Rate operator*(double factor) const { return {bytes_per_second * factor}; }
  constexpr Rate operator+(Rate other) const { return {bytes_per_second + other.bytes_per_second}; }
  constexpr Rate operator-(Rate other) const { return {bytes_per_second - other.bytes_per_second}; }
  auto operator<=>(const Rate&) const = default;
};

// People write values with units: "512KiB", "250ms", "25Gbit". A bare number is an error.
Result<uint64_t> parse_size(std::string_view text);
Result<Duration> parse_duration(std::string_view text);
Result<Rate> parse_rate(std::string_view text);

// For people to read, to three figures: "1.50 GiB", "3.20 ms", "24.9 Gbit/s".
std::string format_size(uint64_t bytes);
std::string format_duration(Duration time);
std::string format_rate(Rate rate);

}  // namespace pageferry
