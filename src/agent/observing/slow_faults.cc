#include "agent/observing/slow_faults.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

namespace pageferry {
namespace {

// A trace shows this much before and after a fault, and at most so many events from either end.
constexpr Duration kMargin = 1ms;
constexpr ptrdiff_t kEventsAtEachEnd = 800;
// A peer's word is not allowed to overflow a sum.
constexpr uint64_t kLongestFaultNs = Duration(24h).count();

std::string name_of(TraceThread thread) {
  LaneId lane{thread.value};
  if (thread.is_lane()) {
    return fmt::format("{} lane {}", lane.channel() == Channel::kUrgent ? "urgent" : "bulk",
                       lane.value % kMaxLanesPerChannel);
  }
  if (thread == TraceThread()) return "faults and tasks";
  if (thread == TraceThread::observer()) return "observer";
  if (thread == TraceThread::any_of_pool()) return "hash pool";
  return fmt::format("hash pool {}", thread.value - TraceThread::kFirstOfPool);
}

void describe(const TraceEvent& event, Instant started, v1::Trace::Event& into) {
  into.set_cpu_ns(event.cpu.count());
  into.set_first_chunk(event.first_chunk);
  into.set_chunks(event.chunks);
  into.set_frame(event.frame.value);
  if (event.activity != Activity::kWaiting)
    return into.set_length_ns(std::max(event.length, 0ns).count());
  into.set_reason(static_cast<v1::LinkUse::Reason>(event.reason));
  if (event.length != Duration::max())
    into.set_until_ns((event.time + event.length - started).count());
}

}  // namespace

void SlowFaults::look(const Observation& seen, const v1::Facts& heard, Instant now) {
  started_ = seen.summary.record.started;
  epoch_ = seen.epoch.value;
  link_rate_ = seen.link_rate;
  if (seen.summary.record.role == Role::kDestination) {
    look_at_destination(seen, now);
  } else if (heard.has_destination()) {
    hear(heard.destination().slow_faults(), now);
  }
}

void SlowFaults::forget_the_overtaken() {
  std::erase_if(kept_,
                [&](const auto& kept) { return std::ranges::count(order_, kept.first) == 0; });
}

void SlowFaults::look_at_destination(const Observation& seen, Instant now) {
  // Each agent counts faults anew, and the source must not take a new one for an old.
  if (first_number_ == 0) first_number_ = (now - started_).count();
  auto number_of = [&](const SlowFault& slow) { return first_number_ + slow.number; };
  order_.clear();
  Instant since = kNever;
  for (const SlowFault& slow : seen.slowest_faults) {
    order_.push_back(number_of(slow));
    if (!kept_.contains(order_.back())) since = std::min(since, slow.trapped);
  }
  forget_the_overtaken();
  if (since == kNever) return;

  Surroundings around(read_events(ring_, since, look_back_), migration_, now);
  for (const SlowFault& slow : seen.slowest_faults) {
    if (kept_.contains(number_of(slow))) continue;
    Footprint page = slow.lent_from ? Footprint{{*slow.lent_from, *slow.lent_from + 1}, 1}
                                    : layout_.footprint(slow.page);
    Interval time{slow.trapped, slow.trapped + slow.length};
    v1::SlowFault fault;
    fault.set_number(number_of(slow));
    fault.set_chunk(page.chunks.first.value);
    fault.set_bytes(page.bytes());
    if (page.bytes() == kBlockBytes && !slow.lent_from)
      fault.set_block(std::countr_zero(page.mask));
    fault.set_epoch(seen.epoch.value);
    split_at_destination(around, time, page.chunks, fault);
    keep(std::move(fault), time, around);
  }
}

void SlowFaults::hear(const List& heard, Instant now) {
  order_.clear();
  std::vector<const v1::SlowFault*> news;
  Instant since = kNever;
  for (const v1::SlowFault& theirs : heard | std::views::take(SlowestFaults::kKept)) {
    order_.push_back(theirs.number());
    bool is_sound = theirs.chunk() < layout_.chunk_limit().value && theirs.bytes() <= kGiB &&
                    theirs.away_ns() <= theirs.length_ns() && theirs.length_ns() <= kLongestFaultNs;
    if (!kept_.try_emplace(theirs.number()).second || !is_sound || theirs.epoch() != epoch_)
      continue;
    std::optional<Instant> sent = time_of({theirs.frame()});
    if (!sent) continue;
    news.push_back(&theirs);
    since = std::min(since, *sent - Duration(theirs.length_ns()));
  }
  forget_the_overtaken();
  if (news.empty()) return;

  Surroundings around(read_events(ring_, since, look_back_), migration_, now);
  // Loss and queues lower the measured rate, and what they cost is not the wire's.
  Rate wire = std::max(link_rate_, nominal_);
  for (const v1::SlowFault* theirs : news) {
    v1::SlowFault fault;
    fault.set_number(theirs->number());
    if (auto time = split_at_source(around, *theirs, wire, fault))
      keep(std::move(fault), *time, around);
  }
}

// About when it was sent, if the ring goes back so far.
std::optional<Instant> SlowFaults::time_of(Sequence frame) const {
  std::optional<Instant> time;
  if (frame == Sequence{}) return time;
  ring_.read_back([&](const TraceEvent& event) {
    if (event.migration != migration_ || event.activity != Activity::kSending) return true;
    time = event.time;
    return event.frame > frame;
  });
  return time;
}

void SlowFaults::keep(v1::SlowFault fault, Interval time, const Surroundings& around) {
  fault.set_from_ns(std::max<Duration>(time.from - started_, 0s).count());
  fault.set_length_ns(time.length().count());
  Kept& kept = kept_[fault.number()];
  kept.fault = std::move(fault);

  auto first = std::ranges::lower_bound(around.events, time.from - kMargin, {}, &TraceEvent::time);
  auto limit = std::ranges::upper_bound(first, around.events.end(), time.until + kMargin, {},
                                        &TraceEvent::time);
  for (auto event = first; event != limit; ++event) {
    bool is_near_an_end = std::min(event - first, limit - event - 1) < kEventsAtEachEnd;
    if (is_near_an_end && (event->migration == migration_ || event->activity == Activity::kSending))
      kept.events.push_back(*event);
  }
  kept.windows = {{time.from - kMargin, time.until + kMargin}};
  if (limit - first > 2 * kEventsAtEachEnd) {
    kept.windows = {{time.from - kMargin, first[kEventsAtEachEnd].time},
                    {limit[-kEventsAtEachEnd].time, time.until + kMargin}};
  }
}

SlowFaults::List SlowFaults::list() const {
  List list;
  for (uint64_t number : order_) {
    if (const auto& fault = kept_.at(number).fault) *list.Add() = *fault;
  }
  return list;
}

v1::Trace SlowFaults::trace() const {
  v1::Trace trace;
  std::vector<TraceEvent> events;
  for (const Kept& kept : kept_ | std::views::values) {
    std::ranges::copy(kept.events, std::back_inserter(events));
    for (Interval window : kept.windows) {
      v1::Trace::Window& into = *trace.add_windows();
      into.set_from_ns((window.from - started_).count());
      into.set_until_ns((window.until - started_).count());
    }
  }
  auto key = [](const TraceEvent& e) {
    return std::tuple(e.time, e.migration, e.thread, e.activity);
  };
  std::ranges::sort(events, {}, key);
  events.erase(std::ranges::unique(events, {}, key).begin(), events.end());

  std::map<std::string, int> threads;
  for (const TraceEvent& event : events) {
    bool is_ours = event.migration == migration_;
    auto [thread, is_new] =
        threads.try_emplace(is_ours ? name_of(event.thread) : "other VMs", threads.size());
    if (is_new) trace.add_threads(thread->first);
    v1::Trace::Event& into = *trace.add_events();
    into.set_time_ns((event.time - started_).count());
    into.set_thread(thread->second);
    into.set_activity(static_cast<v1::Trace::Event::Activity>(event.activity));
    into.set_urgent(event.urgent);
    if (event.activity != Activity::kHeard) into.set_bytes(event.bytes);
    if (is_ours) describe(event, started_, into);
  }
  return trace;
}

}  // namespace pageferry
