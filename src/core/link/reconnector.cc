#include "core/link/reconnector.h"

#include <utility>

#include "base/limits.h"

namespace pageferry {
namespace {

// These are in units of Settings::silence.
constexpr int kSlowAnswer = 4;
constexpr int kLastingOutage = 8;
constexpr int kLongestQueue = 32;

constexpr unsigned kQueuingLane = 2;

// A VMM's word that it is at work lapses within seconds, and the wait then counts as an outage.
constexpr Duration kBetweenQuestions = 250ms;

// The lanes of a VM in postcopy are back well within this time. A move in line calls after one to
// two such times, so that the line's calls do not all come at once.
constexpr Duration kHeadStart = 100ms;
// Each such call costs the destination a handshake.
constexpr Duration kBetweenCallsForSeat = 1s;

// A late answer is forgotten once the destination has been prompt for this many times as long.
constexpr int kMemory = 8;

}  // namespace

Reconnector::Reconnector(Shared& shared, LaneId lane, const Settings& settings, bool is_new,
                         Instant now)
    : shared_(shared),
      came_up_(shared.came_up[std::to_underlying(lane.channel())]),
      answered_(shared.answered[std::to_underlying(lane.channel())]),
      went_down_(shared.went_down[std::to_underlying(lane.channel())]),
      index_(lane.value % kMaxLanesPerChannel),
      settings_(settings),
      is_new_(is_new),
      down_since_(now),
      failed_at_(is_new ? Instant() : now) {}

LaneSet Reconnector::first_callers(Channel channel) {
  LaneSet lanes;
  for (unsigned index : {0U, kQueuingLane}) lanes.add(LaneId::of(channel, index));
  return lanes;
}

Instant Reconnector::first_call_for(Need need) const {
  if (need < Need::kOneLane) return {};
  if (need == Need::kNoSecondLane || (index_ != 0 && index_ != kQueuingLane)) return kNever;
  if (need == Need::kSeat)
    return failed_at_ + std::min(kBetweenCallsForSeat, settings_.peer_timeout / 4);
  Instant due;
  if (index_ == kQueuingLane) {
    due = std::max(down_since_, went_down_.load()) +
          std::min(kLastingOutage * settings_.silence, settings_.peer_timeout / 4);
  }
  if (need == Need::kOneLane) return due;
  // The nanoseconds of a time are as good as a random number.
  const Duration head_start = std::min(kHeadStart, 2 * settings_.heartbeat());
  const Duration spread = head_start * (failed_at_.time_since_epoch().count() % 97) / 97;
  return std::max(due, failed_at_ + head_start + spread);
}

bool Reconnector::take_turn(Need need, Instant now) {
  if (Instant due = first_call_for(need); now < due) {
    stands_by_until_ = due;
    return false;
  }
  is_one_lane_ = need >= Need::kOneLane;
  // The time in line was no outage.
  if (std::exchange(stands_by_until_, {}) && !is_one_lane_) down_since_ = now;

  Duration haste = is_new_ ? settings_.heartbeat() : kLastingOutage * settings_.silence;
  bool has_lasted = now - down_since_ > haste;
  bool slow = now < shared_.slow_until.load();
  bool is_chosen = index_ == kQueuingLane || need == Need::kThisLane;
  // A slow destination has no use for more lanes, and other VMs may be waiting for their first.
  bool has_no_use = need == Need::kAllLanes ? now < shared_.stalls_until.load() : slow;
  bool is_spare = need == Need::kAnyLane ? index_ > kQueuingLane : has_no_use && !is_chosen;
  if (has_lasted && is_spare && !is_one_lane_) return false;

  // Most calls are short. Some are long enough for a slow network. Each lane makes those half as
  // often as the one before, so they are never all waiting when an outage ends. Once another lane
  // has come up, it has ended.
  bool patient = ++calls_ % (uint64_t{2} << index_) == 0 || came_up_.load() > down_since_ ||
                 need > Need::kOneLane;
  bool queues = is_chosen && (has_lasted || slow);
  call_patience_ = queues    ? kLongestQueue * settings_.silence
                   : patient ? kSlowAnswer * settings_.silence
                             : settings_.heartbeat();
  if (!queues && !slow) call_patience_ = before_timeout(call_patience_, now);
  heard_ = now;
  return true;
}

// A call that is lost in an outage must leave time for another before the migration is given up.
// Only the first lane hurries so, and the others still allow for a slow network. A new migration
// that has all its lanes leaves this to their short calls.
Duration Reconnector::before_timeout(Duration wait, Instant now) const {
  Duration left = down_since_ + settings_.peer_timeout - now;
  if (index_ != 0 || (is_new_ && !is_one_lane_) || left <= 0s) return wait;
  return std::min(wait, std::max(left / 2, settings_.heartbeat()));
}

void Reconnector::handle_frame(Instant now) {
  Instant silent_since = std::exchange(heard_, now);
  Duration silence = std::min(now, listening_until_) - silent_since;
  if (silence > settings_.patience()) note_slowness(silence, now);
  if (std::exchange(up_, true)) return;
  is_new_ = false;
  calls_ = 0;
  came_up_ = now;
  answered_ = silent_since;
}

void Reconnector::note_slowness(Duration silence, Instant now) {
  slowness_ = now < slow_until_ ? std::max(slowness_, silence) : silence;
  slow_until_ =
      std::max(slow_until_, now + std::min(kMemory * silence, kLongestQueue * settings_.silence));
  shared_.slow_until = std::max(shared_.slow_until.load(), slow_until_);
  if (up_) shared_.stalls_until = std::max(shared_.stalls_until.load(), slow_until_);
}

bool Reconnector::handle_down(Instant now, bool awaits_vmm) {
  awaits_vmm_ = awaits_vmm;
  failed_at_ = now;
  if (up_) went_down_ = down_since_ = now;
  return std::exchange(up_, false);
}

Duration Reconnector::patience(Instant now) const {
  // Only the lane that queues makes allowance, so the others notice a cut as soon as ever.
  if (up_)
    return index_ == kQueuingLane && now < slow_until_ ? 2 * slowness_ : settings_.patience();
  // A call is in no queue if a later one was answered promptly. It was lost in an outage.
  bool overtaken = answered_.load() > heard_ && now >= shared_.slow_until.load();
  if (!overtaken) return call_patience_;
  // A pass may wait for this lane, and fails after the timeout.
  Duration affordable = std::max(settings_.peer_timeout / 4, settings_.patience());
  return std::min({call_patience_, kSlowAnswer * settings_.silence, affordable});
}

Instant Reconnector::next_look(Instant now) const {
  if (!up_) return now + settings_.silence;
  return now < slow_until_ ? slow_until_ : kNever;
}

// An outage is made longer by a sixteenth at most.
Duration Reconnector::pause(Instant now) const {
  if (stands_by_until_) return std::clamp<Duration>(*stands_by_until_ - now, 0s, 24h);
  const Duration longest =
      awaits_vmm_ ? std::min(settings_.silence, kBetweenQuestions) : settings_.silence;
  return before_timeout(std::clamp<Duration>((now - down_since_) / 16, 1ms, longest), now);
}

}  // namespace pageferry
