#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "base/ids.h"
#include "base/units.h"

// How Source and Destination are driven. Events go in by handle_*(). Each lane asks poll_lane() for
// its next step, and one more thread asks next_task() for everything else. A thread that was told
// to wait is named in poll_wakeups() when it should ask again early.
namespace pageferry {

// Why a lane does not send. These are LinkUse.Reason of waits.proto, which explains each.
enum class WaitReason : uint8_t {
  kNothingToSend = 1,
  kScan,
  kHandover,
  kHashPool,
  kComparing,
  kTags,
  kSending,
  kLateThread,
  kOtherLanes,
  kUnacknowledged,
  kNoLane,
  kWindow,
  kQueue,
  kMeasuring,
  kRateCap,
  kContended,
  kGrant,
  kTurn,
  kZeroing,
  kInLine,
};
inline constexpr size_t kWaitReasons = std::to_underlying(WaitReason::kInLine) + 1;

// Nothing to do until this time, unless woken or a frame arrives.
struct Wait {
  Wait(Instant its_until, WaitReason its_reason) : until(its_until), reason(its_reason) {}

  // Of two gates, the one that opens last is the reason.
  void hold_until(Instant time, WaitReason why) {
    if (time > until) *this = {time, why};
  }

  Instant until;
  WaitReason reason;
};

// Close the connection, once what was sent has left.
struct HangUp {};

// Work with the VMM or the kernel. A task is asked for until its result is handed in, and may be
// dropped halfway when another is asked for instead. All are safe to repeat after a restart.
enum class Task : uint8_t {
  kNone,
  kPrepare,
  kScan,
  kPause,
  kLoad,
  kResume,
  kPlace,
  kBeginAgain,  // This source has left its attempt. Stop it, and make another from its ledger.
  // These three follow an ending. They cannot fail, and each is reported to handle_done().
  kRelease,       // Stop tracking writes to a VM that stays, or trapping one that has arrived.
  kRecordEnding,  // On the host's disk.
  kTellVmm,       // What has become of its VM.
};

class LaneSet {
 public:
  static constexpr LaneSet all() { return LaneSet((1U << LaneId::kCount) - 1); }
  static constexpr LaneSet of(Channel channel) {
    return LaneSet(((1U << kMaxLanesPerChannel) - 1) << LaneId::of(channel, 0).value);
  }

  LaneSet() = default;

  void add(LaneId lane) { bits_ |= 1U << lane.value; }
  void remove(LaneId lane) { bits_ &= ~(1U << lane.value); }
  bool contains(LaneId lane) const { return (bits_ >> lane.value & 1) != 0; }
  size_t size() const { return std::popcount(bits_); }
  bool empty() const { return bits_ == 0; }
  LaneSet operator&(LaneSet other) const { return LaneSet(bits_ & other.bits_); }
  LaneSet operator|(LaneSet other) const { return LaneSet(bits_ | other.bits_); }
  bool operator==(const LaneSet&) const = default;

  // A set is its own iterator. Urgent lanes come first.
  LaneSet begin() const { return *this; }
  static LaneSet end() { return {}; }
  LaneId operator*() const { return {static_cast<uint8_t>(std::countr_zero(bits_))}; }
  void operator++() { bits_ &= bits_ - 1; }

 private:
  constexpr explicit LaneSet(uint32_t bits) : bits_(bits) {}

  uint32_t bits_ = 0;
};

struct Wakeups {
  LaneSet lanes;
  bool tasks = false;
  // By channel: one thread of the host's hash pool is to call Source::poll_comparison().
  std::array<bool, 2> hash_pool{};

  void everyone() { *this = {LaneSet::all(), true, hash_pool}; }
  void add(LaneSet more) { lanes = lanes | more; }
};

}  // namespace pageferry
