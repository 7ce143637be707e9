#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>

#include "core/driving.h"
#include "core/link/cuts.h"
#include "core/settings.h"
#include "wire/frames.h"

namespace pageferry {

// Which of a migration's lanes are up, and when each owes the peer a Status.
class LaneStatus {
 public:
  LaneStatus(const Settings& settings, Instant now);

  void handle_up(LaneId lane, Instant now);
  void handle_down(LaneId lane, Instant now);

  LaneSet up() const { return up_; }
  bool has(Channel channel) const { return !(up_ & LaneSet::of(channel)).empty(); }
  uint32_t reconnects() const { return reconnects_; }
  const Cuts& cuts() const { return cuts_; }

  // Since when a channel has had no lane, or kNever while both have one.
  Instant degraded_since() const;
  // Since when there has been no lane at all, or kNever while there is one.
  Instant down_since() const { return up_.empty() ? std::ranges::max(last_loss_) : kNever; }
  Instant last_loss(Channel channel) const { return last_loss_[std::to_underlying(channel)]; }
  // What an operator should know of that, or nothing if it is too recent to matter.
  std::string describe_outage(std::string_view peer, Instant now) const;

  // True if the lane has to send a Status now, which then counts as sent.
  // While it `renews_claim`, the next is due well within kClaimLease, whatever the settings.
  bool take_status_turn(LaneId lane, wire::Stage stage, Instant now, bool renews_claim);
  // Makes every lane owe one, for news that is not a change of stage.
  void tell_again() {
    for (Lane& lane : lanes_) lane.told.reset();
  }
  Instant next_heartbeat(LaneId lane) const { return lanes_[lane.value].next_heartbeat; }

 private:
  struct Lane {
    std::optional<wire::Stage> told;
    Instant next_heartbeat;
  };

  void note_missing(Channel channel, Instant now);

  Settings settings_;
  std::array<Lane, LaneId::kCount> lanes_;
  LaneSet up_;
  LaneSet ever_up_;
  std::array<Instant, 2> last_loss_;  // By channel.
  uint32_t reconnects_ = 0;
  Cuts cuts_;
};

}  // namespace pageferry
