#pragma once

#include "core/link/link_scheduler.h"
#include "core/link/link_use.h"

namespace pageferry {

// Tells a host's link why it was idle before each frame of one migration, and keeps that
// migration's share of the totals. No decision rests on it.
class IdleAccount {
 public:
  explicit IdleAccount(LinkScheduler& link) : link_(link) {}

  // Time before this call does not count.
  void start(Instant now) {
    for (LaneHistory& lane : lanes_) lane.enter({kNever, lane.reason()}, kNever, now);
    at_start_ = link_.use();
  }
  void handle_pause() { at_pause_ = link_.use(); }

  // The lane waits or works. `link_idle_at` is from before the call that said so, which may have
  // given the link a frame.
  void handle_step(LaneId lane, const Wait& state, Instant link_idle_at, Instant now) {
    has_no_work_.remove(lane);
    lanes_[lane.value].enter(state, link_idle_at, now);
    if (link_.drained_at() != link_idle_at) link_.count_idle(lanes_[lane.value].in_gap());
  }
  // The lane has found nothing to do. It sleeps on while the reason for that changes.
  void handle_no_work(LaneId lane, WaitReason reason, Instant now) {
    handle_reason_for_no_work(reason, now);
    handle_step(lane, {kNever, reason}, link_.drained_at(), now);
    has_no_work_.add(lane);
  }
  void handle_reason_for_no_work(WaitReason reason, Instant now) {
    if (std::exchange(reason_for_no_work_, reason) == reason) return;
    for (LaneId lane : has_no_work_)
      lanes_[lane.value].enter({kNever, reason}, link_.drained_at(), now);
  }

  LinkUse before_pause() const {
    return at_start_ ? at_pause_.value_or(link_.use()) - *at_start_ : LinkUse();
  }
  LinkUse after_pause() const { return at_pause_ ? link_.use() - *at_pause_ : LinkUse(); }

 private:
  LinkScheduler& link_;
  std::array<LaneHistory, LaneId::kCount> lanes_;
  LaneSet has_no_work_;
  WaitReason reason_for_no_work_ = WaitReason::kNothingToSend;
  std::optional<LinkUse> at_start_;
  std::optional<LinkUse> at_pause_;
};

}  // namespace pageferry
