#include <cmath>
#include <map>
#include <ranges>
#include <vector>

#include "cli/report/parts.h"

namespace pageferry::cli {
namespace {

constexpr double kWidth = 560, kTop = 56, kBase = 206;
constexpr double kBarsPerDoubling = 4;

struct Mark {
  std::string_view style;
  std::string name;
  double ns;
};

// What the link alone takes to bring whole pages. Without the source's facts there is no floor.
std::vector<Mark> floors_of(const v1::Recording& recording) {
  const v1::SourceFacts& source = recording.facts().source();
  if (source.link_bytes_per_s() == 0) return {};
  auto floor = [&](uint64_t pages) {
    double bytes = static_cast<double>(pages) * static_cast<double>(recording.page_bytes());
    return static_cast<double>(source.round_trip_ns()) +
           bytes / static_cast<double>(source.link_bytes_per_s()) * 1e9;
  };
  std::vector<Mark> floors = {{"floor", "floor", floor(1)}};
  if (uint64_t most = recording.facts().destination().most_waiting(); most > 1) {
    floors.push_back({"floor", fmt::format("floor for {} at once", most), floor(most)});
  }
  return floors;
}

// A logarithmic scale of nanoseconds.
struct Scale {
  double least;
  double most;

  static double place(double ns) { return std::log2(std::max(ns, 1.0)); }
  double x(double at) const { return kWidth * (at - least) / (most - least); }
};

Html draw_ticks(const Scale& scale) {
  Html ticks = html("<path class=axis d='M0 {}H{}'/>", kBase, kWidth);
  bool roomy = scale.most - scale.least < 14;
  for (uint64_t decade = 1; decade < UINT64_MAX / 10; decade *= 10) {
    for (uint64_t ns : {decade, 3 * decade}) {
      double x = scale.x(Scale::place(static_cast<double>(ns)));
      if (x < 24 || x > kWidth - 24 || (ns != decade && !roomy)) continue;
      ticks +=
          html("<path class=grid d='M{0:.1f} {1}V{2}'/><text x={0:.1f} y={3} class=mid>{4}</text>",
               x, kTop, kBase + 4, kBase + 18, whole(nanoseconds(ns)));
    }
  }
  return ticks;
}

Html draw_bars(const std::map<int, double>& bars, const Scale& scale) {
  double tallest = std::ranges::max(bars | std::views::values);
  Html drawn;
  for (auto [bar, count] : bars) {
    double left = scale.x(bar / kBarsPerDoubling);
    double width = scale.x((bar + 1) / kBarsPerDoubling) - left;
    double height = (kBase - kTop) * std::log1p(count) / std::log1p(tallest);
    drawn += html(
        "<rect class=bar x={:.1f} y={:.1f} width={:.1f} height={:.1f}><title>{:.0f}</title></rect>",
        left, kBase - height, width * 0.86, height, count);
  }
  return drawn;
}

// All labels point the way that has more room, and step down that way, so no line crosses one.
Html draw_marks(std::vector<Mark> marks, const Scale& scale) {
  auto x_of = [&](const Mark& mark) { return scale.x(Scale::place(mark.ns)); };
  std::ranges::sort(marks, {}, &Mark::ns);
  bool to_left = x_of(marks.front()) > kWidth - x_of(marks.back());
  if (to_left) std::ranges::reverse(marks);
  Html drawn;
  for (double y = 10; const Mark& mark : marks) {
    drawn += html(
        "<g class={}><path d='M{:.1f} {}V{}'/><text x={:.1f} y={} text-anchor={}>{} {}</text></g>",
        mark.style, x_of(mark), y - 9, kBase, x_of(mark) + (to_left ? -5 : 5), y,
        to_left ? "end" : "start", mark.name,
        nanoseconds(static_cast<uint64_t>(std::min(mark.ns, 1e18))));
    y += 13;
  }
  return drawn;
}

}  // namespace

Html latency_chart(const v1::Recording& recording) {
  const v1::DestinationFacts& facts = recording.facts().destination();
  std::map<int, double> bars;
  for (const auto& bucket : facts.fault_times()) {
    // A bucket's middle is a thirty-second of a doubling below its top.
    double place = Scale::place(static_cast<double>(bucket.up_to_ns())) - 1.0 / 32;
    if (bucket.count() > 0) {
      bars[static_cast<int>(place * kBarsPerDoubling)] += static_cast<double>(bucket.count());
    }
  }
  if (bars.empty()) return note("No fault has been timed.");

  std::vector<Mark> marks = floors_of(recording);
  bool has_floor = !marks.empty();
  marks.push_back({"quantile", "p50", static_cast<double>(facts.p50_ns())});
  marks.push_back({"quantile", "p99", static_cast<double>(facts.p99_ns())});
  Scale scale{bars.begin()->first / kBarsPerDoubling, bars.rbegin()->first / kBarsPerDoubling};
  for (const Mark& mark : marks) {
    scale = {std::min(scale.least, Scale::place(mark.ns)),
             std::max(scale.most, Scale::place(mark.ns))};
  }
  scale = {scale.least - 0.5, scale.most + 0.75};

  return html(
      "<svg viewBox='0 0 {} {}' role=img aria-label='Faults by how long they took'>{}{}{}</svg>{}",
      kWidth, kBase + 24, draw_ticks(scale), draw_bars(bars, scale), draw_marks(marks, scale),
      note(has_floor
               ? fmt::format("Both scales are logarithmic. A floor is a round trip and the wire "
                             "time of whole {} pages. A fault that needs only part of its "
                             "page can beat it.",
                             whole(format_size(recording.page_bytes())))
               : "Both scales are logarithmic. The floor needs the source's facts."));
}

}  // namespace pageferry::cli
