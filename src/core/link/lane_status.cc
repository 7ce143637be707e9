#include "core/link/lane_status.h"

#include "base/limits.h"

namespace pageferry {

LaneStatus::LaneStatus(const Settings& settings, Instant now)
    : settings_(settings), last_loss_{now, now} {}

void LaneStatus::handle_up(LaneId lane, Instant now) {
  if (ever_up_.contains(lane)) ++reconnects_;
  ever_up_.add(lane);
  up_.add(lane);
  lanes_[lane.value] = {};
  note_missing(lane.channel(), now);
}

void LaneStatus::handle_down(LaneId lane, Instant now) {
  if (!up_.contains(lane)) return;
  up_.remove(lane);
  last_loss_[std::to_underlying(lane.channel())] = now;
  note_missing(lane.channel(), now);
}

void LaneStatus::note_missing(Channel channel, Instant now) {
  LaneSet lanes = LaneSet::of(channel);
  cuts_.handle_missing(channel, (ever_up_ & lanes).size() - (up_ & lanes).size(), now);
}

Instant LaneStatus::degraded_since() const {
  Instant since = kNever;
  for (Channel channel : {Channel::kUrgent, Channel::kBulk}) {
    if (!has(channel)) since = std::min(since, last_loss_[std::to_underlying(channel)]);
  }
  return since;
}

std::string LaneStatus::describe_outage(std::string_view peer, Instant now) const {
  Instant since = degraded_since();
  if (since > now - settings_.notable_wait()) return {};
  std::string_view what = up_.empty()           ? "the agent on"
                          : has(Channel::kBulk) ? "the urgent channel to"
                                                : "the bulk channel to";
  return fmt::format("{} {}, out of reach for {}", what, peer, format_duration(now - since));
}

bool LaneStatus::take_status_turn(LaneId lane, wire::Stage stage, Instant now, bool renews_claim) {
  Lane& state = lanes_[lane.value];
  if (state.told == stage && now < state.next_heartbeat) return false;
  state = {stage, now + std::min(settings_.heartbeat(),
                                 renews_claim ? kClaimLease / 10 : Duration::max())};
  return true;
}

}  // namespace pageferry
