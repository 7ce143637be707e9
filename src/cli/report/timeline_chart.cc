#include <span>
#include <vector>

#include "agent/observing/recorder.h"
#include "cli/explain/account.h"
#include "cli/report/parts.h"
#include "cli/report/time_axis.h"
#include "cli/text.h"

namespace pageferry::cli {
namespace {

constexpr double kLeft = 132, kRight = 984;
constexpr double kBandHeight = 24, kTrackHeight = 54, kGap = 14;
constexpr double kTracksTop = kBandHeight + kGap;
constexpr double kShortestStep = 0.015;  // In seconds.

using Figure = uint64_t (v1::Sample::*)() const;

struct Point {
  double time_s;
  double value;
};

struct Track {
  std::string_view title;
  std::string_view style;
  std::vector<Point> points;
  std::string (*format)(double);
};

double to_s(uint64_t ns) { return static_cast<double>(ns) / 1e9; }

std::vector<Point> levels(std::span<const v1::Sample> samples, Figure time, Figure figure) {
  std::vector<Point> points;
  for (const v1::Sample& sample : samples) {
    points.push_back({to_s((sample.*time)()), static_cast<double>((sample.*figure)())});
  }
  return points;
}

// How fast a total grew, as steps.
std::vector<Point> rates(const std::vector<Point>& totals) {
  std::vector<Point> steps;
  for (size_t from = 0, to = 1; to < totals.size(); ++to) {
    double length = totals[to].time_s - totals[from].time_s;
    bool leaves_a_stub = totals.back().time_s - totals[to].time_s < kShortestStep;
    if (length <= 0 || (to + 1 < totals.size() && (length < kShortestStep || leaves_a_stub)))
      continue;
    double rate = std::max(totals[to].value - totals[from].value, 0.0) / length;
    steps.insert(steps.end(), {{totals[from].time_s, rate}, {totals[to].time_s, rate}});
    from = to;
  }
  return steps;
}

std::vector<Track> tracks_of(const v1::Recording& recording, double pause_s) {
  std::vector<v1::Sample> samples(recording.before_pause().begin(), recording.before_pause().end());
  size_t last_before = std::max<size_t>(samples.size(), 1) - 1;
  samples.insert(samples.end(), recording.after_pause().begin(), recording.after_pause().end());
  std::span after = std::span(samples).subspan(last_before);
  using S = v1::Sample;
  auto since_pause = [&](Figure total) {
    std::vector<Point> totals = levels(after, &S::counted_ns, total);
    if (!totals.empty()) totals[0].time_s = pause_s;
    return rates(totals);
  };
  return {
      {"Sent", "sent", rates(levels(samples, &S::time_ns, &S::transferred_bytes)),
       [](double rate) { return format_rate({rate}); }},
      {"Left in the pass", "left", levels(samples, &S::time_ns, &S::remaining_bytes), size_of},
      {"Faults", "faults", since_pause(&S::faults),
       [](double rate) { return fmt::format("{:.0f} a second", rate); }},
      {"vCPUs waiting", "stall", since_pause(&S::stall_ns),
       [](double stall_ns) { return fmt::format("{:.1f}", stall_ns / 1e9); }},
  };
}

Html draw_track(const Track& track, const TimeAxis& axis, double top) {
  double base = top + kTrackHeight;
  double peak = track.points.empty() ? 0 : std::ranges::max(track.points, {}, &Point::value).value;
  Html drawn = html(
      "<text x=0 y={} class=title>{}</text><text x=0 y={}>{}</text>"
      "<path class=axis d='M{} {}H{}'/>",
      top + 24, track.title, top + 41, peak > 0 ? "up to " + track.format(peak) : "none", kLeft,
      base, kRight);
  if (peak == 0) return drawn;
  Html outline;
  for (auto [time_s, value] : track.points) {
    outline += html(" {:.1f},{:.1f}", axis.x(time_s), base - kTrackHeight * value / peak);
  }
  drawn += html(
      "<g class={0}><polygon points='{1:.1f},{2}{3} {4:.1f},{2}'/><polyline points='{3}'/></g>",
      track.style, axis.x(track.points.front().time_s), base, outline,
      axis.x(track.points.back().time_s));
  return drawn;
}

// When the agent and the VMM have both died, the history has only the start. The recording has
// more.
v1::Migration with_known_times(v1::Migration migration, const v1::Recording& recording) {
  double end_s = to_s(last_sample(recording).time_ns());
  if (migration.blackout_ms() > 0 || end_s <= migration.total_s()) return migration;
  bool paused = !recording.after_pause().empty();
  migration.set_precopy_s(paused ? to_s(recording.after_pause(0).time_ns()) : end_s);
  migration.set_postcopy_s(end_s - migration.precopy_s());
  migration.set_total_s(end_s);
  return migration;
}

Html draw_phases(const v1::Migration& migration, uint64_t prepared_ns, const TimeAxis& axis) {
  double paused_s = migration.precopy_s();
  const std::pair<std::string_view, double> ends[] = {
      {"prepare", prepared_ns > 0 ? std::min(to_s(prepared_ns), paused_s) : paused_s},
      {"precopy", paused_s},
      {"blackout", paused_s + migration.blackout_ms() / 1e3},
      {migration.postcopy_s() > 0 ? "postcopy" : "finish", migration.total_s()}};

  Html band;
  double from_s = 0;
  for (auto [phase, until_s] : ends) {
    if (until_s - from_s < 1e-6) continue;
    double left = axis.x(from_s);
    double width = std::max(axis.x(until_s) - left, 2.0);
    std::string text = fmt::format("{} {}", phase, seconds(until_s - from_s));
    band += html("<rect class={} x={:.1f} y=0 width={:.1f} height={}><title>{}</title></rect>",
                 phase, left, width, kBandHeight, text);
    if (width > 7 * static_cast<double>(text.size()) + 8) {
      band += html("<text x={:.1f} y=16 class=phase>{}</text>", left + 8, text);
    }
    from_s = until_s;
  }
  return band;
}

Html draw_cuts(const v1::Recording& recording, const TimeAxis& axis, double bottom) {
  Html cuts;
  for (const v1::Cut& cut : recording.cuts()) {
    double left = axis.x(to_s(cut.from_ns()));
    cuts += html(
        "<rect class=cut x={:.1f} y={} width={:.1f} height={}><title>{}, {}</title></rect>", left,
        kBandHeight, std::max(axis.x(to_s(cut.until_ns())) - left, 2.0), bottom - kBandHeight,
        word_of(v1::Cut::Kind_Name(cut.kind())), nanoseconds(cut.until_ns() - cut.from_ns()));
  }
  return cuts;
}

// They are by the source's clock, which begins only a handshake before the destination's.
Html draw_spells(const v1::Explanation& explanation, const TimeAxis& axis) {
  Html spells;
  for (const v1::Explanation::Spell& spell : explanation.spells()) {
    double left = axis.x(spell.from_s());
    double width = std::max(axis.x(spell.from_s() + spell.length_s()) - left, 2.0);
    spells += html(
        "<rect class={} x={:.1f} y={} width={:.1f} height={}><title>The link was {}</title></rect>",
        spell.kind(), left, kBandHeight + 3, width, kGap - 6, spell.text());
  }
  return spells;
}

}  // namespace

Html timeline_chart(const v1::MigrationReport& report, const v1::Explanation& explanation) {
  if (!report.recording().has_facts()) return note("This host's disk has no recording of it.");
  v1::Migration migration = with_known_times(report.migration(), report.recording());
  TimeAxis axis(migration.precopy_s(), migration.total_s(), kLeft, kRight);
  Html tracks;
  double top = kTracksTop;
  for (const Track& track : tracks_of(report.recording(), migration.precopy_s())) {
    tracks += draw_track(track, axis, top);
    top += kTrackHeight + kGap;
  }
  double bottom = top - kGap;
  return html(
      "<svg viewBox='0 0 {} {}' role=img aria-label='Phases, bytes and faults over time'>"
      "<text x=0 y=16 class=title>Phase</text>{}{}{}{}{}</svg>{}",
      kRight, bottom + 24, axis.ticks(kBandHeight, bottom),
      draw_cuts(report.recording(), axis, bottom),
      draw_phases(migration, report.recording().prepared_ns(), axis),
      draw_spells(explanation, axis), tracks,
      note("Cuts are shaded red. An amber stripe is a link taken for slow, and a teal one for "
           "contended. Before and after the pause, the scales differ."));
}

}  // namespace pageferry::cli
