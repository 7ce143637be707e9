#include "cli/report/time_axis.h"

#include <algorithm>
#include <cmath>

namespace pageferry::cli {
namespace {

constexpr double kLeastShare = 0.35;
constexpr double kTickSpacing = 64;
constexpr double kShortest = 1e-6;

std::string label(double time_s, double step_s) {
  return step_s < 0.1 ? fmt::format("{:g} ms", time_s * 1e3) : fmt::format("{:g} s", time_s);
}

}  // namespace

double round_up(double value) {
  double power = std::pow(10, std::floor(std::log10(value)));
  for (double factor : {1, 2, 5}) {
    if (factor * power >= value) return factor * power;
  }
  return 10 * power;
}

TimeAxis::TimeAxis(double pause_s, double end_s, double left, double right)
    : pause_s_(std::max(pause_s, kShortest)),
      end_s_(std::max(end_s, pause_s_)),
      left_(left),
      middle_(end_s_ - pause_s_ < kShortest
                  ? right
                  : std::lerp(left, right,
                              std::clamp(pause_s_ / end_s_, kLeastShare, 1 - kLeastShare))),
      right_(right) {}

double TimeAxis::x(double time_s) const {
  time_s = std::clamp(time_s, 0.0, end_s_);
  if (time_s <= pause_s_) return std::lerp(left_, middle_, time_s / pause_s_);
  return std::lerp(middle_, right_, (time_s - pause_s_) / (end_s_ - pause_s_));
}

Html TimeAxis::ticks(double top, double bottom) const {
  Html ticks;
  auto add = [&](double at, std::string_view style, const std::string& text) {
    ticks += html("<path class={} d='M{:.1f} {}V{}'/><text x={:.1f} y={} class=mid>{}</text>",
                  style, at, top, bottom + 4, at, bottom + 18, text);
  };
  auto add_scale = [&](double from_s, double to_s, std::string_view sign) {
    double step = round_up((to_s - from_s) * kTickSpacing / (x(to_s) - x(from_s)));
    for (int i = 1; x(from_s + i * step) < x(to_s) - kTickSpacing * 3 / 4; ++i) {
      add(x(from_s + i * step), "grid", fmt::format("{}{}", sign, label(i * step, step)));
    }
  };
  add(left_, "grid", "0");
  add_scale(0, pause_s_, "");
  if (middle_ < right_) {
    add(middle_, "pause", "pause");
    add_scale(pause_s_, end_s_, "+");
  }
  return ticks;
}

}  // namespace pageferry::cli
