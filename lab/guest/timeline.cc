#include "guest/timeline.h"

#include <algorithm>

namespace pageferry::guest {

void Timeline::boot(Instant time) {
  begins_[kBefore] = time;
  booted_at_ = time;
  first_switchover_ = kNever;
}

void Timeline::rewind() {
  begins_[kBefore] = begins_[phase()].load();
  first_slot_ = present_slot();
  phase_ = kBefore;
  paused_at_ = Instant();
}

void Timeline::enter(Phase phase, Instant time) {
  for (size_t later = phase_ + 1; later <= phase; ++later) begins_[later] = time;
  phase_ = phase;
  present_slot_ = slot(phase);
}

void Timeline::note_switchover(Instant time) {
  first_switchover_ = std::min(first_switchover_.load(), time);
}

Period Timeline::period(Phase which, Instant time) const {
  if (which > phase() || booted_at() == Instant()) return {time, time};
  Instant end = which == phase() ? time : begins_[which + 1].load();
  return {std::min(begins_[which].load(), time), std::min(end, time)};
}

Period Timeline::watched_period() const {
  Phase present = phase();
  if (present == kBefore) return {};
  return {begins_[kPrecopy], present == kAfter ? begins_[kAfter].load() + 1s : kNever};
}

Period Timeline::working_period(const Group& group) const {
  switch (group.active) {
    case Group::Active::kAlways:
      return {booted_at_, kNever};
    case Group::Active::kBeforeSwitchover:
      return {booted_at_, first_switchover_};
    case Group::Active::kAfterSwitchover:
      return {first_switchover_, kNever};
  }
  std::unreachable();
}

}  // namespace pageferry::guest
