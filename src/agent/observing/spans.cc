#include "agent/observing/spans.h"

#include <algorithm>

namespace pageferry {
namespace {

using enum Activity;

// The ring is in order but for threads that were held up between reading the clock and adding their
// event. So reading goes on until this many in a row are too old.
constexpr int kOldInARow = 64;
// Two clocks are read one after the other, so less than this is no sign of a stall.
constexpr Duration kLeastStall = 20us;
// A busy host keeps single threads waiting for about this long.
constexpr Duration kLeastStop = 20ms;

bool is_noted_at_its_end(const TraceEvent& event) {
  return event.activity == kLocking || event.activity == kDown;
}

// A thread's present span, and its CPU time at the start of that.
struct Open {
  std::optional<size_t> span;
  Duration cpu{};
};

void close(ThreadSpan& span, Instant end, std::optional<Duration> cpu_used) {
  span.time.until = span.stalled.until = end;
  if (span.is(kWaiting) || span.is(kDown)) return;
  // Nothing says where in the work the stall was.
  Duration work =
      std::clamp<Duration>(cpu_used.value_or(span.time.length()), 0s, span.time.length());
  bool stalled = span.time.length() - work >= kLeastStall;
  span.stalled = stalled ? Interval{span.time.from + work / 2, end - work / 2} : Interval{};
}

// A thread that waits for a lock when the whole agent is stopped seems to wait for that lock
// throughout. But behind a lock that is only held, sleeping threads still wake on time.
void forget_locks_of_a_stopped_agent(std::vector<ThreadSpan>& spans) {
  std::vector<Interval> overslept;
  for (const ThreadSpan& span : spans) {
    if (span.is(kWaiting) && span.stalled.length() >= kLeastStop) overslept.push_back(span.stalled);
  }
  for (ThreadSpan& span : spans) {
    std::erase_if(span.locked, [&](Interval locked) {
      return std::ranges::any_of(overslept, [&](Interval stop) {
        return stop.ends_near(locked.until) && stop.within(locked).length() > locked.length() / 4;
      });
    });
  }
}

}  // namespace

std::vector<TraceEvent> read_events(const driver::EventRing& ring, Instant since, Duration lead) {
  std::vector<TraceEvent> events;
  std::optional<Instant> oldest;
  int old = 0;
  ring.read_back([&](TraceEvent event) {
    if (!oldest && event.time < since) oldest = event.time - lead;
    old = oldest && event.time < *oldest ? old + 1 : 0;
    if (old > 0) return old < kOldInARow;
    if (is_noted_at_its_end(event)) event.time -= event.length;
    events.push_back(event);
    return true;
  });
  std::ranges::reverse(events);
  std::ranges::stable_sort(events, {}, &TraceEvent::time);
  return events;
}

bool ThreadSpan::covers(ChunkRange page) const {
  return std::ranges::any_of(chunks, [&](ChunkRange range) { return overlap(range, page); });
}

std::vector<ThreadSpan> spans_of(std::span<const TraceEvent> events, uint16_t migration,
                                 Instant end) {
  std::vector<ThreadSpan> spans;
  std::map<TraceThread, Open> threads;
  for (const TraceEvent& event : events) {
    if (event.migration != migration) continue;
    Open& open = threads[event.thread];
    if (event.activity == kLocking || event.activity >= kTrapped) {
      if (!open.span) continue;
      ThreadSpan& span = spans[*open.span];
      if (event.activity == kLocking)
        span.locked.push_back({event.time, event.time + event.length});
      if (event.activity == kAlso) span.chunks.push_back(event.range());
      if (event.activity == kWoken && span.is(kWaiting))
        span.stalled.from = std::min(span.stalled.from, event.time);
      continue;
    }
    bool is_timed = event.cpu > 0s && open.cpu > 0s;
    if (open.span)
      close(spans[*open.span], event.time,
            is_timed ? std::optional(event.cpu - open.cpu) : std::nullopt);
    bool has_deadline = event.activity == kWaiting && event.length < end - event.time;
    Instant due = has_deadline ? event.time + std::max<Duration>(event.length, 0s) : kNever;
    open = {spans.size(), std::max(event.cpu, open.cpu)};
    spans.push_back({event, {event.time, end}, {due, end}, {}, {event.range()}});
  }
  forget_locks_of_a_stopped_agent(spans);
  return spans;
}

void Claims::add(int rank, Cause cause, Interval time) {
  if (time.length() > 0s) claims_.push_back({{rank, 2}, cause, time});
}

void Claims::add(int rank, Cause cause, const ThreadSpan& span, Interval time) {
  add(rank, cause, span.time.within(time));
  add_stalls(rank, span, time);
}

void Claims::add_stalls(int rank, const ThreadSpan& span, Interval time) {
  if (span.time.within(time).length() == 0s) return;
  for (Interval locked : span.locked)
    claims_.push_back({{rank, 0}, v1::SlowFault::CAUSE_LOCK, locked.within(time)});
  claims_.push_back({{rank, 1}, v1::SlowFault::CAUSE_CORE, span.stalled.within(time)});
}

Duration Claims::count(Interval time, v1::SlowFault& fault) const {
  struct Edge {
    Instant time;
    const Claim* claim;
    int change;
  };
  std::vector<Edge> edges;
  for (const Claim& claim : claims_) {
    Interval part = claim.time.within(time);
    if (part.length() == 0s) continue;
    edges.push_back({part.from, &claim, 1});
    edges.push_back({part.until, &claim, -1});
  }
  std::ranges::sort(edges, {}, &Edge::time);

  Duration unclaimed = time.length();
  std::map<std::pair<std::pair<int, int>, Cause>, int> standing;
  for (Instant since; const Edge& edge : edges) {
    if (!standing.empty()) {
      add_part(fault, standing.begin()->first.second, edge.time - since);
      unclaimed -= edge.time - since;
    }
    std::pair key(edge.claim->rank, edge.claim->cause);
    if ((standing[key] += edge.change) == 0) standing.erase(key);
    since = edge.time;
  }
  return unclaimed;
}

void add_part(v1::SlowFault& fault, Cause cause, Duration time) {
  if (time <= 0s) return;
  auto& parts = *fault.mutable_parts();
  auto known = std::ranges::find(parts, cause, &v1::SlowFault::Part::cause);
  v1::SlowFault::Part& part = known != parts.end() ? *known : *parts.Add();
  part.set_cause(cause);
  part.set_ns(part.ns() + time.count());
}

}  // namespace pageferry
