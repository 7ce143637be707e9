#pragma once

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "base/units.h"

namespace pageferry {

// When a host may have its kernel zero a page of 1 GiB for an arriving VM.
//
// That takes up to 100 ms, for which the kernel holds one of a few hundred locks that all faults on
// huge pages share. So it waits while another arriving VM may fault. No VM is waited for without
// end, and one that is paused itself waits for none.
class ZeroingTurns {
 public:
  enum class Phase : uint8_t {
    kInLine,
    kCopying,
    // A page that is begun now may not be done by the pause. Only those in line wait for this.
    kFinishing,
    kAboutToPause,
    kPaused,  // Or in postcopy.
  };

  // A VM that has got no further for this long is not waited for. Nor is one that comes into the
  // way this long after the wait has begun, or a chain of them would never end.
  static constexpr Duration kPatience = 10s;

  // Nobody waits for one phase of this VM for more than `longest_turn`.
  void join(AttemptId id, Duration longest_turn, Instant now) {
    members_[id] = {.longest_turn = longest_turn, .joined = now};
  }
  void leave(AttemptId id) { members_.erase(id); }

  // `work_left` is any figure that changes while the migration gets on.
  void handle_news(AttemptId id, Phase phase, uint64_t work_left, Instant now) {
    auto found = members_.find(id);
    if (found == members_.end()) return;
    Member& member = found->second;
    if (phase != member.phase) member.got_on = member.phase_began = now;
    if (work_left != member.work_left) member.got_on = now;
    member.in_the_way_since =
        phase >= Phase::kFinishing ? std::min(member.in_the_way_since, now) : kNever;
    member.phase = phase;
    member.work_left = work_left;
  }

  // Whether that VM's next page, which has waited since `asked`, has to wait on.
  bool must_wait(AttemptId id, Instant asked, Instant now) const {
    auto found = members_.find(id);
    if (found == members_.end() || found->second.phase >= Phase::kAboutToPause) return false;
    const Member& own = found->second;
    const Phase first = own.phase == Phase::kInLine ? Phase::kFinishing : Phase::kAboutToPause;
    return std::ranges::any_of(members_, [&](const auto& entry) {
      const Member& other = entry.second;
      return other.phase >= first && other.in_the_way_since < asked + kPatience &&
             now < other.got_on + kPatience &&
             now < std::max(other.phase_began, own.joined) + other.longest_turn;
    });
  }

 private:
  struct Member {
    Duration longest_turn;
    Instant joined;
    Phase phase = Phase::kCopying;
    uint64_t work_left = 0;
    Instant phase_began;
    Instant got_on;
    Instant in_the_way_since = kNever;
  };

  std::map<AttemptId, Member> members_;
};

}  // namespace pageferry
