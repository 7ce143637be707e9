#include "cli/explain/clocks.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace pageferry::cli {
namespace {

using Event = v1::Trace::Event;

// The offset is measured anew for each such time that has events, which is near each slow fault.
// Clocks that drift by 100 ppm part by 25 microseconds in it.
constexpr double kWindowNs = 250e6;

// No message arrives before it has left, so each bounds how far the source's clock is ahead.
struct Bounds {
  double time = 0;  // Of the first message, at the destination.
  double least = -INFINITY;
  double most = INFINITY;

  bool has_both() const { return std::isfinite(least) && std::isfinite(most); }
};

// A request may be repeated. Its first departure and its last arrival still give a true bound.
std::map<uint64_t, double> times_of(const v1::Trace& trace, Event::Activity activity) {
  bool is_request = activity == Event::ACTIVITY_ASKED || activity == Event::ACTIVITY_HEARD;
  bool is_arrival = activity == Event::ACTIVITY_HEARD || activity == Event::ACTIVITY_RECEIVED;
  std::map<uint64_t, double> times;
  for (const Event& event : trace.events()) {
    if (event.activity() != activity || (!is_request && event.frame() == 0)) continue;
    uint64_t message = is_request ? event.first_chunk() : event.frame();
    auto time = static_cast<double>(event.time_ns());
    if (is_arrival) {
      times[message] = time - static_cast<double>(event.length_ns());
    } else {
      times.try_emplace(message, time);
    }
  }
  return times;
}

std::vector<Bounds> bounds_of(const v1::Traces& traces) {
  std::vector<Bounds> bounds;
  std::map heard = times_of(traces.source(), Event::ACTIVITY_HEARD);
  for (auto [chunk, asked] : times_of(traces.destination(), Event::ACTIVITY_ASKED)) {
    if (heard.contains(chunk)) bounds.push_back({.time = asked, .most = heard[chunk] - asked});
  }
  std::map sent = times_of(traces.source(), Event::ACTIVITY_SENDING);
  for (auto [frame, received] : times_of(traces.destination(), Event::ACTIVITY_RECEIVED)) {
    if (sent.contains(frame)) bounds.push_back({.time = received, .least = sent[frame] - received});
  }
  std::ranges::sort(bounds, {}, &Bounds::time);
  return bounds;
}

std::vector<Bounds> tightest_by_window(const std::vector<Bounds>& bounds) {
  std::vector<Bounds> windows;
  for (const Bounds& one : bounds) {
    // The request and the frame of a long fault are further apart than that.
    if (windows.empty() ||
        (windows.back().has_both() && one.time > windows.back().time + kWindowNs)) {
      windows.push_back(one);
    }
    windows.back().least = std::max(windows.back().least, one.least);
    windows.back().most = std::min(windows.back().most, one.most);
  }
  return windows;
}

}  // namespace

Clocks::Clocks(const v1::Traces& traces, double round_trip, double guess) {
  double latest = -INFINITY;
  for (const Bounds& bounds : tightest_by_window(bounds_of(traces))) {
    auto [time, least, most] = bounds;
    if (!bounds.has_both()) guess = std::clamp(guess, least, most);
    if (!bounds.has_both() || least > most) continue;
    // A request is small, so what exceeds the shortest round trip is put down to the frames.
    double there_and_back = round_trip > 0 ? std::min(round_trip, most - least) : most - least;
    at_source_[time] = latest = std::max(latest, time + most - there_and_back / 2);
  }
  is_measured_ = !at_source_.empty();
  if (!is_measured_) at_source_[0] = guess;
}

double Clocks::at_source(double at_destination) const {
  auto after = at_source_.upper_bound(at_destination);
  if (after == at_source_.begin()) return after->second + (at_destination - after->first);
  auto before = std::prev(after);
  if (after == at_source_.end()) return before->second + (at_destination - before->first);
  return std::lerp(before->second, after->second,
                   (at_destination - before->first) / (after->first - before->first));
}

}  // namespace pageferry::cli
