#include "core/link/link_scheduler.h"

#include <algorithm>

namespace pageferry {
namespace {

// Urgent frames may queue deeper than bulk. That keeps bulk out between them and the link busy
// while a thread is late, and is short enough for a newer fault to be put first. With no other VM
// to be fair to, it can be longer.
constexpr Duration kUrgentLead = 500us;
constexpr Duration kLoneUrgentLead = 1500us;
constexpr Duration kBulkLead = 70us;
// A link that was slow may have recovered. So this much of a fault goes as if it had, which costs
// little if it has not, and otherwise proves it.
constexpr uint64_t kUrgentProbe = kMiB;

// The queue that is reckoned may be of frames that were lost, and only a new frame's report can
// show that. So a fault waits for it no longer than this, once nothing has been sent.
constexpr Duration kLongestLull = 50ms;

// No room is left for a lane that is this late for its turn, as when its peer has stopped reading.
constexpr Duration kAbsence = 10ms;

// A migration that has not been faulting may send one 2 MiB page ahead of those that have.
constexpr int64_t kQuietCredit = 2 * kMiB;

// A VM in postcopy runs slowly and depends on two hosts, so its bulk gets the larger share.
constexpr int64_t kPrecopyCost = 4;

}  // namespace

LinkScheduler::LinkScheduler(Rate nominal, uint64_t bulk_bound)
    : bulk_bound_(bulk_bound), pacer_(nominal, bulk_bound / 8) {
  waiters_.reserve(kMaxMigrations * LaneId::kCount);
}

std::expected<Slot, Wait> LinkScheduler::bid(const Bid& bid, Instant now) {
  auto waiter = find(bid.migration, bid.lane);
  if (waiter == waiters_.end()) waiter = enqueue(bid);

  uint64_t ahead = 0;
  for (auto other = waiters_.begin(); other != waiter; ++other) {
    if (now < other->expected + kAbsence) ahead += other->bid.bytes;
  }
  if (waiter->channel == Channel::kBulk && window_.is_reserved_for(bid.migration, now)) ahead = 0;
  Instant turn = pacer_.idle_at() + rate().time_for(ahead) - lead(*waiter);
  if (waiter->channel == Channel::kBulk) {
    std::optional<Wait> full = window_.poll(bid.migration, bid.senders, now);
    if (full) turn = std::max(turn, full->until + rate().time_for(ahead));
    turn = std::max(turn, limit_.next_turn(ahead));
  } else {
    turn = std::min(turn, last_sent_ + kLongestLull + rate().time_for(ahead + 2 * kChunkBytes));
  }
  waiter->expected = turn;
  if (now < turn) return std::unexpected(Wait{turn});

  int64_t& turn_now = fairness_[std::to_underlying(waiter->channel)].turn_now;
  turn_now = std::max(turn_now, waiter->turn);
  Slot slot = pacer_.send(bid.bytes, now);
  busy_time_ += limit_.applied_to(rate()).time_for(bid.bytes);
  last_sent_ = now;
  limit_.handle_sent(bid.bytes, now);
  if (waiter->channel == Channel::kBulk) {
    size_t own_senders = fairness_[std::to_underlying(Channel::kBulk)].next_turn.size();
    slot.crowding = std::max(1.0, 1.0 * bid.senders / own_senders);
  }
  waiters_.erase(waiter);
  return slot;
}

void LinkScheduler::withdraw(MigrationId migration, LaneId lane) {
  auto waiter = find(migration, lane);
  if (waiter != waiters_.end()) waiters_.erase(waiter);
}

void LinkScheduler::forget(MigrationId migration) {
  std::erase_if(waiters_, [&](const Waiter& w) { return w.bid.migration == migration; });
  window_.forget(migration);
  for (Fairness& fairness : fairness_) fairness.next_turn.erase(migration);
  // What a slow or lying peer has reported must not hold back the migrations that come after it.
  auto is_unused = [](const Fairness& fairness) { return fairness.next_turn.empty(); };
  if (std::ranges::all_of(fairness_, is_unused)) pacer_.reset();
}

// On a link that is slower than it should be, smaller frames leave room for errors in its rate.
uint64_t LinkScheduler::bulk_blocks() const {
  double share = pacer_.share();
  return share > 0.75 ? kChunkBlocks : share > 0.25 ? kChunkBlocks / 2 : kChunkBlocks / 4;
}

auto LinkScheduler::find(MigrationId migration, LaneId lane) -> std::vector<Waiter>::iterator {
  return std::ranges::find_if(waiters_, [&](const Waiter& waiter) {
    return waiter.bid.migration == migration && waiter.bid.lane == lane;
  });
}

auto LinkScheduler::enqueue(const Bid& bid) -> std::vector<Waiter>::iterator {
  bool urgent = bid.priority == Priority::kUrgent;
  Channel channel = channel_of(bid.priority);
  Fairness& fairness = fairness_[std::to_underlying(channel)];
  int64_t& next_turn = fairness.next_turn[bid.migration];

  Waiter waiter{bid, channel, std::max(next_turn, fairness.turn_now - (urgent ? kQuietCredit : 0))};
  int64_t cost = bid.priority == Priority::kPrecopy ? kPrecopyCost : 1;
  next_turn = waiter.turn + cost * static_cast<int64_t>(bid.bytes);

  auto order = [](const Waiter& w) { return std::pair(w.channel, w.turn); };
  return waiters_.insert(std::ranges::upper_bound(waiters_, order(waiter), {}, order), waiter);
}

// How long the queue may still be when the frame joins it.
Duration LinkScheduler::lead(const Waiter& waiter) const {
  if (waiter.channel == Channel::kUrgent) {
    bool alone = waiter.bid.senders == 1 &&
                 fairness_[std::to_underlying(Channel::kUrgent)].next_turn.size() == 1;
    Duration doubt = rate().time_for(kUrgentProbe) - pacer_.nominal().time_for(kUrgentProbe);
    return (alone ? kLoneUrgentLead : kUrgentLead) + doubt;
  }
  uint64_t room = bulk_bound_ - std::min(bulk_bound_, waiter.bid.bytes);
  // Heartbeats and handshakes are not paced, and take a little of the room. On a link that is
  // slower than it should be, errors in the estimate of its rate need most of it.
  Duration lead = std::min(kBulkLead, rate().time_for(room - room / 16));
  return from_seconds(to_seconds(lead) * pacer_.share() * pacer_.share());
}

}  // namespace pageferry
