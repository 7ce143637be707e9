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

// A late answer is forgotten once the destination has been prompt for this many times as long.
constexpr int kMemory = 8;

}  // namespace

Reconnector::Reconnector(Shared& shared, LaneId lane, const Settings& settings, bool is_new,
                         Instant now)
    : shared_(shared),
      came_up_(shared.came_up[std::to_underlying(lane.channel())]),
      answered_(shared.answered[std::to_underlying(lane.channel())]),
      index_(lane.value % kMaxLanesPerChannel),
      settings_(settings),
      is_new_(is_new),
      down_since_(now) {}

bool Reconnector::take_turn(Need need, Instant now) {
  Duration haste = is_new_ ? settings_.heartbeat() : kLastingOutage * settings_.silence;
  bool has_lasted = now - down_since_ > haste;
  bool slow = now < shared_.slow_until.load();
  bool is_chosen = index_ == kQueuingLane || need == Need::kThisLane;
  // A slow destination has no use for more lanes, and other VMs may be waiting for their first.
  bool has_no_use = need == Need::kAllLanes ? now < shared_.stalls_until.load() : slow;
  bool is_spare = need == Need::kAnyLane ? index_ > kQueuingLane : has_no_use && !is_chosen;
  if (has_lasted && is_spare) return false;

  // Most calls are short. Some are long enough for a slow network. Each lane makes those half as
  // often as the one before, so they are never all waiting when an outage ends. Once another lane
  // has come up, it has ended.
  bool patient = ++calls_ % (uint64_t{2} << index_) == 0 || came_up_.load() > down_since_;
  bool queues = is_chosen && (has_lasted || slow);
  call_patience_ = queues    ? kLongestQueue * settings_.silence
                   : patient ? kSlowAnswer * settings_.silence
                             : settings_.heartbeat();
  if (!queues && !slow) call_patience_ = before_timeout(call_patience_, now);
  heard_ = now;
  return true;
}

// A call that is lost in an outage must leave time for another before the migration is given up.
// Only the first lane hurries so, and the others still allow for a slow network.
Duration Reconnector::before_timeout(Duration wait, Instant now) const {
  Duration left = down_since_ + settings_.peer_timeout - now;
  if (index_ != 0 || is_new_ || left <= 0s) return wait;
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
  if (up_) down_since_ = now;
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
  const Duration longest =
      awaits_vmm_ ? std::min(settings_.silence, kBetweenQuestions) : settings_.silence;
  return before_timeout(std::clamp<Duration>((now - down_since_) / 16, 1ms, longest), now);
}

}  // namespace pageferry
