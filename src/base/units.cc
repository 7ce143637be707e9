#include "base/units.h"

#include <charconv>
#include <span>

namespace pageferry {
namespace {

struct Unit {
  std::string_view name;
  double scale;
};

constexpr Unit kSizes[] = {
    {"B", 1}, {"KiB", kKiB}, {"MiB", kMiB}, {"GiB", kGiB}, {"TiB", 1024 * kGiB}};
constexpr Unit kTimes[] = {{"ns", 1},  {"us", 1e3},   {"ms", 1e6},
                           {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}};
constexpr Unit kRates[] = {{"kbit", 1e3 / 8}, {"Mbit", 1e6 / 8}, {"Gbit", 1e9 / 8}};

Result<double> parse(std::string_view text, std::span<const Unit> units, std::string_view example) {
  double number = 0;
  auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  std::string_view suffix(end, text.end());
  if (suffix.starts_with(' ')) suffix.remove_prefix(1);
  for (const Unit& unit : units) {
    double value = number * unit.scale;
    if (error == std::errc() && suffix == unit.name && value >= 0 && value < 0x1p62) return value;
  }
  return fail(Error::Kind::kInvalid, "\"{}\" is not a number with a unit, such as \"{}\"", text,
              example);
}

std::string format(double value, std::span<const Unit> units) {
  Unit best = units.front();
  for (const Unit& unit : units) {
    if (value >= unit.scale) best = unit;
  }
  value /= best.scale;
  int decimals = best.scale == 1 || value >= 100 ? 0 : value >= 10 ? 1 : 2;
  return fmt::format("{:.{}f} {}", value, decimals, best.name);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  return static_cast<uint64_t>(PF_TRY(parse(text, kSizes, "512KiB")));
}

Result<Duration> parse_duration(std::string_view text) {
  return Duration(static_cast<int64_t>(PF_TRY(parse(text, kTimes, "250ms"))));
}

Result<Rate> parse_rate(std::string_view text) {
  return Rate{PF_TRY(parse(text, kRates, "25Gbit"))};
}

std::string format_size(uint64_t bytes) { return format(static_cast<double>(bytes), kSizes); }

std::string format_duration(Duration time) {
  return format(static_cast<double>(time.count()), kTimes);
}

std::string format_rate(Rate rate) { return format(rate.bytes_per_second, kRates) + "/s"; }

}  // namespace pageferry
