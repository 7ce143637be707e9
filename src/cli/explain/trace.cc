#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "agent/observing/critical_path.h"
#include "cli/explain/clocks.h"
#include "cli/explain/explain.h"
#include "cli/explain/topics.h"
#include "cli/text.h"

namespace pageferry::cli {
namespace {

using Event = v1::Trace::Event;
using Json = nlohmann::json;

// Perfetto's processes, in the order in which it shows them.
enum Process { kMigrationProcess = 1, kSourceProcess, kDestinationProcess };

// One row of the trace. Times are in nanoseconds on the source's clock.
class Track {
 public:
  Track(Json& events, Process process, std::string_view name)
      : events_(events), process_(process), id_(events.size() + 10) {
    add({{"ph", "M"}, {"name", "thread_name"}, {"args", {{"name", name}}}});
  }

  void slice(std::string_view name, double from, double until, Json args = Json::object()) {
    add({{"ph", "X"},
         {"name", name},
         {"ts", to_us(from)},
         {"dur", std::max(to_us(until) - to_us(from), 0.0)},
         {"args", std::move(args)}});
  }
  void instant(std::string_view name, double time, Json args) {
    add({{"ph", "i"}, {"s", "t"}, {"name", name}, {"ts", to_us(time)}, {"args", std::move(args)}});
  }

 private:
  // Perfetto drops what happens before 0. Eighths are exact, so no slice overlaps the next by an
  // error of rounding.
  static double to_us(double ns) { return std::round(std::max(ns, 0.0) / 125) / 8; }

  void add(Json event) {
    event["pid"] = process_;
    event["tid"] = id_;
    events_.push_back(std::move(event));
  }

  Json& events_;
  Process process_;
  size_t id_;  // It differs from all others, and from those of the processes.
};

void name_process(Json& events, Process process, const std::string& name) {
  events.push_back(
      {{"ph", "M"}, {"name", "process_name"}, {"pid", process}, {"args", {{"name", name}}}});
}

double as_time(auto ns) { return static_cast<double>(ns); }

// Of other VMs' frames, which have no number here, only the start is known.
bool is_moment(const Event& event) {
  return event.activity() >= Event::ACTIVITY_TRAPPED ||
         (event.activity() == Event::ACTIVITY_SENDING && event.frame() == 0);
}

// The ends of the times in which a trace has all events, by their starts.
using Windows = std::map<double, double>;

Windows windows_of(const v1::Trace& trace) {
  std::vector<std::pair<double, double>> all;
  for (const auto& window : trace.windows()) all.emplace_back(window.from_ns(), window.until_ns());
  std::ranges::sort(all);
  Windows merged;
  for (auto [from, until] : all) {
    if (merged.empty() || from > merged.rbegin()->second) merged[from] = until;
    merged.rbegin()->second = std::max(merged.rbegin()->second, until);
  }
  return merged;
}

double known_until(const Windows& windows, double time) {
  auto after = windows.upper_bound(time);
  return after == windows.begin() ? time : std::max(time, std::prev(after)->second);
}

std::string name_of(const Event& event) {
  std::string name = word_of(Event::Activity_Name(event.activity()));
  if (event.activity() == Event::ACTIVITY_WAITING && event.reason() != 0) {
    return fmt::format("idle, {}", text_of(event.reason()));
  }
  return event.urgent() && !is_moment(event) ? name + " (urgent)" : name;
}

Json args_of(const Event& event) {
  Json args = Json::object();
  if (event.chunks() > 0) args = {{"chunk", event.first_chunk()}, {"chunks", event.chunks()}};
  if (event.frame() > 0) args["frame"] = event.frame();
  if (event.bytes() > 0) args["bytes"] = event.bytes();
  if (is_moment(event) && event.length_ns() > 0) args["arrived_ms_ago"] = to_ms(event.length_ns());
  return args;
}

// `events` are one thread's.
void add_thread(Track track, const std::vector<const Event*>& events, const Windows& windows,
                auto at_source) {
  auto is_change = [](const Event* event) {
    return !is_moment(*event) && event->activity() != Event::ACTIVITY_LOCKING;
  };
  auto next = events.begin();
  for (auto at = events.begin(); at != events.end(); ++at) {
    const Event& event = **at;
    double from = as_time(event.time_ns());
    Json args = args_of(event);
    if (is_moment(event)) {
      track.instant(name_of(event), at_source(from), args);
      continue;
    }

    if (next <= at) next = std::find_if(at + 1, events.end(), is_change);
    double until = known_until(windows, from);
    bool end_is_known = next != events.end() && as_time((*next)->time_ns()) <= until;
    if (end_is_known) until = as_time((*next)->time_ns());
    if (!is_change(&event)) {
      until = std::min(until, from + as_time(event.length_ns()));
    } else if (end_is_known && event.cpu_ns() > 0 && (*next)->cpu_ns() >= event.cpu_ns()) {
      args["cpu_ms"] = to_ms((*next)->cpu_ns() - event.cpu_ns());
    }
    track.slice(name_of(event), at_source(from), at_source(until), args);
  }
}

void add_threads(Json& into, Process process, const v1::Trace& trace, auto at_source) {
  std::map<uint32_t, std::vector<const Event*>> by_thread;
  for (const Event& event : trace.events()) by_thread[event.thread()].push_back(&event);
  Windows windows = windows_of(trace);
  for (auto& [thread, events] : by_thread) {
    if (std::cmp_greater_equal(thread, trace.threads_size())) break;
    std::ranges::stable_sort(events, {}, &Event::time_ns);
    add_thread(Track(into, process, trace.threads(static_cast<int>(thread))), events, windows,
               at_source);
  }
}

// They may overlap, so each has a track.
void add_faults(Json& into, const v1::Explanation& explanation, const Clocks& clocks) {
  int rank = 0;
  for (const v1::Explanation::Fault& fault : explanation.slow_faults()) {
    Json args = Json::object();
    for (const Part& part : fault.time().parts()) args[part.text() + ", ms"] = part.ms();
    double from = fault.at_s() * 1e9;
    Track(into, kMigrationProcess, fmt::format("slow fault {:02}", ++rank))
        .slice(fmt::format("{}: {}", time_of(fault.time().total_ms()), shares_of(fault.time())),
               clocks.at_source(from), clocks.at_source(from + fault.time().total_ms() * 1e6),
               args);
  }
}

void add_passes(Track track, const v1::SourceFacts& facts) {
  for (const v1::Pass& pass : facts.passes()) {
    double from = as_time(pass.from_ns());
    track.slice(fmt::format("pass {}: {}", pass.number(), text_of(pass.decision())), from,
                from + as_time(pass.length_ns()),
                {{"passes", pass.count()},
                 {"sent_bytes", pass.sent_bytes()},
                 {"compared_bytes", pass.compared_bytes()}});
  }
}

// First what the blackout waited for, and then all steps, which overlap.
void add_blackout(Json& into, const v1::CriticalPath& path, const Clocks& clocks) {
  double start = as_time(path.from_ns());
  if (!path.has_source()) start = clocks.at_source(start);
  auto add = [&](Track& track, const v1::Step& step) {
    track.slice(text_of(step.kind()), start + as_time(step.from_ns()),
                start + as_time(step.until_ns()));
  };
  Track critical(into, kMigrationProcess, "blackout");
  for (const v1::Step& step : path.steps()) add(critical, step);
  for (const v1::Step& step : path.recorded()) {
    Track own(into, kMigrationProcess, "blackout: " + word_of(v1::Step::Kind_Name(step.kind())));
    add(own, step);
  }
}

void add_spells(Json& into, const v1::Explanation& explanation) {
  // A link can be both at once.
  for (std::string kind : {"slow", "contended"}) {
    Track track(into, kMigrationProcess, "link taken for " + kind);
    for (const v1::Explanation::Spell& spell : explanation.spells()) {
      if (spell.kind() != kind) continue;
      track.slice(spell.text(), spell.from_s() * 1e9, (spell.from_s() + spell.length_s()) * 1e9);
    }
  }
}

}  // namespace

std::string trace_json(const v1::MigrationReport& report, const v1::Traces& traces) {
  const v1::Migration& migration = report.migration();
  const v1::Facts& facts = report.recording().facts();
  v1::Explanation explanation = explain(report);
  v1::CriticalPath path = critical_path(facts);
  Clocks clocks(traces, as_time(facts.source().round_trip_ns()),
                as_time(path.destination_offset_ns()));

  Json events = Json::array();
  name_process(events, kMigrationProcess, "migration of " + migration.vm());
  add_passes(Track(events, kMigrationProcess, "precopy"), facts.source());
  add_blackout(events, path, clocks);
  add_spells(events, explanation);
  add_faults(events, explanation, clocks);

  bool is_source = migration.role() == v1::ROLE_SOURCE;
  std::string peer = fmt::format(" ({})", migration.peer());
  name_process(events, kSourceProcess, "source" + (is_source ? "" : peer));
  add_threads(events, kSourceProcess, traces.source(), std::identity());
  name_process(events, kDestinationProcess, "destination" + (is_source ? peer : ""));
  add_threads(events, kDestinationProcess, traces.destination(),
              [&](double time) { return clocks.at_source(time); });

  std::string_view aligned = clocks.is_measured()               ? "by requests and frames"
                             : path.has_destination_offset_ns() ? "by the pause"
                                                                : "by the start";
  return json_line(Json{{"traceEvents", std::move(events)},
                        {"displayTimeUnit", "ms"},
                        {"otherData", {{"migration", migration.id()}, {"clocks", aligned}}}});
}

}  // namespace pageferry::cli
