#include "agent/observing/fault_parts.h"

#include <algorithm>
#include <ranges>

#include "base/layout.h"

namespace pageferry {
namespace {

using enum Activity;

constexpr Cause kUnexplained = v1::SlowFault::CAUSE_UNEXPLAINED;
constexpr Cause kAsking = v1::SlowFault::CAUSE_ASKING;
constexpr Cause kBehindFaults = v1::SlowFault::CAUSE_BEHIND_FAULTS;
constexpr Cause kBehindBulk = v1::SlowFault::CAUSE_BEHIND_BULK;
constexpr Cause kHashing = v1::SlowFault::CAUSE_COMPARING;
constexpr Cause kTags = v1::SlowFault::CAUSE_TAGS;
constexpr Cause kCore = v1::SlowFault::CAUSE_CORE;
constexpr Cause kWire = v1::SlowFault::CAUSE_WIRE;
constexpr Cause kNetwork = v1::SlowFault::CAUSE_NETWORK;
constexpr Cause kResend = v1::SlowFault::CAUSE_RESEND;
constexpr Cause kNoLane = v1::SlowFault::CAUSE_NO_LANE;
constexpr Cause kEncrypting = v1::SlowFault::CAUSE_ENCRYPTING;
constexpr Cause kMapping = v1::SlowFault::CAUSE_PLACING;

// To wake a lane and have it send a request takes this long even on an idle host.
constexpr Duration kUsualAsking = 50us;
// Outside a host's own stretches, only a stall this long is taken to have held the fault up, and
// that of another thread only if it ended with the lane's: the whole agent was stopped.
constexpr Duration kLongStall = 1ms;
// Frames are paced, so a longer queue in our picture of the link is an error in its rate.
constexpr uint64_t kLongestQueue = 3 * kMiB;

// Where the fault's frames are under way at the source, the first of these is what it waits for.
enum Rank : uint8_t {
  kOwnBytes,
  kCutOff,
  kOwnThreads,
  kSentAgain,
  kOthersBytes,
  kOwnWork,
  kOthersWork,
  kQueued,
  kLastLane,
  kPoolAsleep,
  kOnItsWay,
  kOtherLanes,
};

Cause behind(bool urgent) { return urgent ? kBehindFaults : kBehindBulk; }
bool is_urgent(TraceThread thread) { return LaneId{thread.value}.channel() == Channel::kUrgent; }

// A lane that joins late has lost nothing, and the others could have served the fault.
bool is_cut_off(const ThreadSpan& span) {
  return span.is(kDown) && span.event.reason != WaitReason::kNoLane;
}

auto spans_on(const Surroundings& around, TraceThread thread) {
  return around.spans |
         std::views::filter([=](const ThreadSpan& span) { return span.event.thread == thread; });
}

// The migration's events of one kind that lie in `time` and concern the page.
auto moments(const Surroundings& around, Activity activity, Interval time, ChunkRange page) {
  auto first = std::ranges::lower_bound(around.events, time.from, {}, &TraceEvent::time);
  auto limit =
      std::ranges::upper_bound(first, around.events.end(), time.until, {}, &TraceEvent::time);
  return std::ranges::subrange(first, limit) | std::views::filter([=, &around](const auto& event) {
           return event.migration == around.migration && event.activity == activity &&
                  overlap(event.range(), page);
         });
}

// A lane has input waiting throughout `time`, so even its sleep is a wait for a core.
void claim_for_reader(const Surroundings& around, TraceThread lane, Interval time, auto cause_of,
                      Claims& claims) {
  for (const ThreadSpan& span : spans_on(around, lane)) {
    Cause cause = span.is(kWaiting) ? kCore : span.is(kDown) ? kNoLane : cause_of(span);
    claims.add(kOwnThreads, cause, span, time);
  }
}

// The kernel says only when the last of what was read had arrived. So a lane that was held up may
// have left something unread before that, and a lane that was down may have lost it.
void claim_outages(const Surroundings& around, const TraceEvent& reading, Interval time,
                   Claims& claims) {
  for (const ThreadSpan& span : around.spans) {
    bool is_the_lane = span.event.thread == reading.thread;
    if (is_the_lane && is_cut_off(span)) claims.add(kCutOff, kNoLane, span.time.within(time));
    bool matters = is_the_lane || span.stalled.ends_near(reading.time);
    bool is_long = span.stalled.length() >= kLongStall || (is_the_lane && !span.locked.empty());
    if (matters && is_long) claims.add_stalls(kOwnThreads, span, time);
  }
}

// The frame that a lane had just read when it placed the page, or else the last that had any of it.
const TraceEvent* find_last_frame(const Surroundings& around, Interval time, ChunkRange page) {
  std::optional<TraceThread> placer;
  auto frames = moments(around, kReceived, time, page);
  // A placing gives only its extent, so its lane may never have had the page.
  for (const TraceEvent& placing : moments(around, kPlacing, time, page)) {
    if (std::ranges::count(frames, placing.thread, &TraceEvent::thread) > 0)
      placer = placing.thread;
  }
  const TraceEvent* last = nullptr;
  for (const TraceEvent& received : frames) {
    if (received.thread == placer.value_or(received.thread)) last = &received;
  }
  return last;
}

// When the lane had finished the frame before this one.
Instant start_of(const Surroundings& around, const TraceEvent& received) {
  auto earlier = std::span(around.events.data(), &received) | std::views::reverse;
  auto before = std::ranges::find_if(earlier, [&](const TraceEvent& event) {
    return event.activity == kReceived && event.migration == received.migration &&
           event.thread == received.thread && event.frame != received.frame;
  });
  return before != earlier.end() ? before->time : Instant();
}

// A batch is noted under the number of its last frame, and not always in their order.
const ThreadSpan* find_batch(const Surroundings& around, Sequence frame) {
  const ThreadSpan* batch = nullptr;
  for (const ThreadSpan& span : around.spans) {
    if (!span.is(kSending) || span.event.frame < frame) continue;
    if (batch == nullptr || span.event.frame < batch->event.frame) batch = &span;
  }
  return batch;
}

// One frame's time on the link, which all migrations of the host share.
struct Carried {
  const TraceEvent* sent;
  Interval time;
};

std::vector<Carried> picture_link(const Surroundings& around, Rate link) {
  std::vector<Carried> frames;
  Instant drained;
  for (const TraceEvent& event : around.events) {
    if (event.activity != kSending) continue;
    Instant starts = std::clamp(drained, event.time, event.time + link.time_for(kLongestQueue));
    drained = starts + link.time_for(event.bytes);
    frames.push_back({&event, {starts, drained}});
  }
  return frames;
}

// The source's part of one fault, from hearing the request until the link has carried `last`.
class Service {
 public:
  Service(const Surroundings& around, const ThreadSpan& last, ChunkRange page, Interval time,
          Claims& claims)
      : around_(around), last_(last), page_(page), time_(time), claims_(claims) {
    for (const ThreadSpan& span : spans_on(around, last.event.thread)) {
      if (&span == &last) break;
      if (span.is(kComparing) || span.is(kSending))
        taken_ = span.is(kComparing) ? span.time.from : last.time.from;
    }
  }

  void claim_link(std::span<const Carried> link, Duration page_on_wire) {
    std::map<uint64_t, const ThreadSpan*> own;  // By frame.
    for (const ThreadSpan& span : around_.spans) {
      if (span.is(kSending) && span.covers(page_) && span.time.from <= last_.time.from)
        own[span.event.frame.value] = &span;
    }
    for (auto [sent, carried] : link) {
      auto span = sent->migration == around_.migration ? own.find(sent->frame.value) : own.end();
      if (span != own.end()) {
        claim_own_frame(*span->second, carried, page_on_wire);
      } else if (sent->urgent) {
        add(kOthersBytes, kBehindFaults, carried);
      } else {
        bulk_.push_back(carried);
      }
    }
  }

  void claim_threads() {
    std::map<TraceThread, bool> holds_page;
    for (const ThreadSpan& span : around_.spans) {
      bool works = span.is(kComparing) || span.is(kSending);
      bool& holds = holds_page[span.event.thread];
      if (works) holds = span.event.urgent && span.covers(page_);
      if (holds) {
        claim_stalls(span, time_);
        add(works ? kOwnWork : kQueued, cause_of_own(span), span.time);
        if (span.is(kWaiting) && span.event.reason == WaitReason::kQueue) claim_bulk(span.time);
      } else if (works && span.event.urgent) {
        claims_.add(kOthersWork, kBehindFaults, span, time_);
      } else if (span.event.thread == last_.event.thread) {
        claim_last_lane(span);
      } else if (span.event.thread.is_lane() && is_urgent(span.event.thread)) {
        claim_other_lane(span);
      }
      holds &= !span.is(kSending) && span.event.thread.is_lane();
    }
  }

  // Once a lane has taken the last piece, no other thread's stall holds the page up.
  void claim_stalls(const ThreadSpan& span, Interval time) {
    if (span.event.thread != last_.event.thread) time.until = std::min(time.until, taken_);
    claims_.add_stalls(kOwnThreads, span, time);
  }

  void claim_pool() {
    Instant woken = kNever;
    for (const TraceEvent& event : around_.events) {
      if (event.migration != around_.migration || event.thread.is_lane()) continue;
      if (event.activity == kWoken) woken = std::min(woken, event.time);
      if (event.activity == kComparing && event.urgent)
        add(kPoolAsleep, kCore, {std::exchange(woken, kNever), event.time});
    }
  }

 private:
  void add(Rank rank, Cause cause, Interval time) { claims_.add(rank, cause, time.within(time_)); }

  // Bulk gives only its extent, so it may not have had any of the page.
  void claim_own_frame(const ThreadSpan& frame, Interval carried, Duration page_on_wire) {
    bool is_last = &frame == &last_;
    if (!frame.event.urgent && !is_last) return add(kOnItsWay, kBehindBulk, {carried.from, taken_});
    // A small page that goes as bulk waits for all the others in its frame.
    if (!frame.event.urgent) carried.from = std::max(carried.from, carried.until - page_on_wire);
    add(kOwnBytes, kWire, carried);
    add(kQueued, kBehindBulk, {frame.time.from, carried.from});
    auto is_repeated = [&](ChunkRange chunks) {
      ChunkRange of_page{std::max(chunks.first, page_.first), std::min(chunks.limit, page_.limit)};
      return overlap(chunks, page_) && frame.covers(of_page);
    };
    if (!is_last && frame.time.from >= time_.from && std::ranges::any_of(last_.chunks, is_repeated))
      add(kSentAgain, kResend, {carried.until, taken_});
  }

  // A queue that is waited out is the network's only beyond the bulk that we put into it.
  void claim_bulk(Interval waited) {
    for (Interval carried : bulk_) add(kOthersWork, kBehindBulk, carried.within(waited));
  }

  static Cause cause_of_own(const ThreadSpan& span) {
    if (span.is(kComparing)) return kHashing;
    if (span.is(kSending)) return kEncrypting;
    if (span.is(kDown)) return kNoLane;
    if (!span.is(kWaiting)) return kAsking;
    return span.event.reason == WaitReason::kTurn ? kBehindBulk : kNetwork;
  }

  // What the lane did before it took the page's last piece.
  void claim_last_lane(const ThreadSpan& span) {
    claims_.add_stalls(kLastLane, span, time_);
    if (span.is(kDown)) return add(is_cut_off(span) ? kCutOff : kOtherLanes, kNoLane, span.time);
    if (!span.is(kWaiting))
      return add(kLastLane, span.is(kDeciding) ? kAsking : kBehindBulk, span.time);
    if (span.event.reason == WaitReason::kTags) add(kLastLane, kTags, span.time);
    if (waits_for_network(span)) add(kLastLane, kNetwork, span.time);
  }

  // In a storm any urgent lane could have taken the page, or the faults that were ahead of it.
  void claim_other_lane(const ThreadSpan& span) {
    claims_.add_stalls(kOtherLanes, span, time_);
    if (waits_for_network(span)) add(kOtherLanes, kNetwork, span.time);
  }

  static bool waits_for_network(const ThreadSpan& span) {
    WaitReason reason = span.event.reason;
    return span.is(kWaiting) &&
           (reason == WaitReason::kUnacknowledged || reason == WaitReason::kSending);
  }

  const Surroundings& around_;
  const ThreadSpan& last_;
  const ChunkRange page_;
  const Interval time_;
  Claims& claims_;
  std::vector<Interval> bulk_;       // When the link carried bulk that had none of the page.
  Instant taken_ = last_.time.from;  // When its lane began to compare the last frame.
};

}  // namespace

void split_at_destination(const Surroundings& around, Interval time, ChunkRange page,
                          v1::SlowFault& fault) {
  const TraceEvent* last = find_last_frame(around, time, page);
  if (last == nullptr) return add_part(fault, kUnexplained, time.length());
  Instant arrived = std::max(time.from, last->time - last->length);
  Cause behind_frames = behind(is_urgent(last->thread));

  Claims claims;
  Instant asked = time.from;
  if (auto requests = moments(around, kAsked, time, page); !requests.empty()) {
    TraceThread lane = requests.front().thread;
    asked = std::min(requests.front().time, arrived);
    claims.add(kOwnBytes, kAsking,
               Interval{time.from, time.from + kUsualAsking}.within({time.from, asked}));
    claim_for_reader(
        around, lane, {time.from, asked},
        [&](const ThreadSpan&) { return behind(is_urgent(lane)); }, claims);
    // The first to ask after a cut may be a lane that had never been up, and so has no past.
    for (const ThreadSpan& span : around.spans) {
      if (is_cut_off(span)) claims.add(kOtherLanes, kNoLane, span.time.within({time.from, asked}));
    }
  }
  claim_outages(around, *last, {asked, arrived}, claims);
  Instant begun = std::clamp(start_of(around, *last), arrived, last->time);
  claim_for_reader(
      around, last->thread, {arrived, begun}, [&](const ThreadSpan&) { return behind_frames; },
      claims);
  claim_for_reader(
      around, last->thread, {begun, last->time},
      [&](const ThreadSpan& span) { return span.is(kPlacing) ? behind_frames : kEncrypting; },
      claims);
  for (const ThreadSpan& span : spans_on(around, last->thread)) {
    if (!span.is(kWaiting)) claims.add(kOwnThreads, kMapping, span, {last->time, time.until});
  }

  add_part(fault, kUnexplained, claims.count({time.from, asked}, fault));
  fault.set_away_ns(claims.count({asked, arrived}, fault).count());
  add_part(fault, kUnexplained, claims.count({arrived, time.until}, fault));
  fault.set_frame(last->frame.value);
  fault.set_came_as_bulk(!is_urgent(last->thread));
}

std::optional<Interval> split_at_source(const Surroundings& around, const v1::SlowFault& heard,
                                        Rate link, v1::SlowFault& fault) {
  ChunkRange page{{heard.chunk()}, {heard.chunk() + divide_up(heard.bytes(), kChunkBytes)}};
  const ThreadSpan* last = find_batch(around, {heard.frame()});
  if (last == nullptr || !last->covers(page)) return {};
  std::vector<Carried> frames = picture_link(around, link);
  auto carried = std::ranges::find_if(frames, [&](const Carried& frame) {
    return frame.sent->migration == around.migration && frame.sent->frame == last->event.frame;
  });
  Interval most{last->time.from - Duration(heard.length_ns()),
                std::max(carried->time.until, last->time.until)};

  Claims claims;
  const ThreadSpan* hearing = nullptr;
  Instant arrived = most.until;
  Instant known_from = std::max(most.from, around.events.front().time);
  // Requests for a neighbour in the same chunk are repeated on other lanes, and may come late.
  auto is_for_page = [&](const TraceEvent& request) {
    return !heard.has_block() || request.bytes == heard.block() * kBlockBytes;
  };
  if (auto requests = moments(around, kHeard, most, page) | std::views::filter(is_for_page);
      !requests.empty()) {
    const TraceEvent& request = requests.front();
    known_from = request.time;
    arrived = std::max(most.from, request.time - request.length);
    claim_outages(around, request, {most.until - Duration(heard.away_ns()), arrived}, claims);
    auto cause_of = [](const ThreadSpan& span) {
      return span.is(kDeciding) ? kAsking : behind(span.event.urgent);
    };
    claim_for_reader(around, request.thread, {arrived, request.time}, cause_of, claims);
    // The request counts only once that lane has passed it on.
    for (const ThreadSpan& span : spans_on(around, request.thread)) {
      if (span.time.from <= request.time && request.time < span.time.until) hearing = &span;
    }
  } else if (known_from > most.from && last->event.urgent) {
    // The ring no longer has the request. Without one, the page was on its way already.
    arrived = most.until - Duration(heard.away_ns());
  }
  Service service(around, *last, page, {known_from, most.until}, claims);
  if (hearing != nullptr) service.claim_stalls(*hearing, {known_from, most.until});
  service.claim_link(frames, link.time_for(heard.bytes()));
  service.claim_threads();
  service.claim_pool();

  Interval before{most.until - Duration(heard.away_ns()), arrived};
  Duration outages = before.length() - claims.count(before, fault);
  add_part(fault, kUnexplained, claims.count({arrived, most.until}, fault));
  return Interval{arrived - outages, most.until};
}

}  // namespace pageferry
