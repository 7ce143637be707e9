#pragma once

#include <functional>

#include "base/check.h"
#include "base/result.h"
#include "core/driving.h"
#include "core/handover/ledger.h"
#include "core/settings.h"
#include "wire/reasons.h"

// What either host does once a migration has ended.
namespace pageferry {

// Asks the kernel whether the VMM has exited. That news otherwise comes by way of another thread,
// which may be late, so each step that needs a living VMM and cannot be undone asks first.
using HasExited = std::function<bool()>;

// What the VM's manager runs on this host under the VM's name. One that it calls another VM may be
// just that, or the same one made anew on the same disks. kUnknown is for a look that has failed.
enum class Namesake : uint8_t { kNone, kOther, kSame, kUnknown };
// Such a one ends no copy, and holds a handover up until an operator has decided.
constexpr bool leaves_doubt(Namesake seen) {
  return seen == Namesake::kOther || seen == Namesake::kUnknown;
}
// `only_booted` leaves out a VMM that was started to load a VM, which it may never get.
using FindNamesake = std::function<Namesake(bool only_booted)>;

// The tasks that follow an ending, in their order. A VMM may exit when it is told of the ending,
// and the ledger goes with it. So the disk comes first, and can tell a peer that asks later.
class CleanUp {
 public:
  Task next_task() const { return next_; }
  bool is_done() const { return next_ == Task::kNone; }

  void handle_done(Task task) {
    PF_CHECK(task == next_ && !is_done());
    next_ = task == Task::kRelease        ? Task::kRecordEnding
            : task == Task::kRecordEnding ? Task::kTellVmm
                                          : Task::kNone;
  }

 private:
  Task next_ = Task::kRelease;
};

inline constexpr std::string_view kTheDisk = "the disk here, to record the ending";
inline bool waits_for_disk(Task task, const Record& record, const Settings& settings, Instant now) {
  return task == Task::kRecordEnding && record.ended <= now - settings.notable_wait();
}

// What an ending means for one host's copy of the VM.
enum class Fate : uint8_t { kStayed, kMoved, kArrived, kDiscarded };

constexpr Fate fate_of(Role role, Stage ending) {
  if (ending == Stage::kCompleted) return role == Role::kSource ? Fate::kMoved : Fate::kArrived;
  return role == Role::kSource && stays_at_source(ending) ? Fate::kStayed : Fate::kDiscarded;
}

// Whether the other host may wait for this ending for ever, so that it has to be told even after
// the ledger has gone. A destination does once it has heard of the pause.
inline bool owes_farewell(const Record& ended) {
  return ended.role == Role::kSource && ended.may_have_told_of_pause() &&
         ended.stage != Stage::kCompleted;
}

// Only an operator's false word that the other host was powered off leads to this.
constexpr bool runs_twice(Stage at_source, Stage at_destination) {
  return stays_at_source(at_source) &&
         (at_destination == Stage::kHandedOver || at_destination == Stage::kCompleted);
}

// Lanes are also down for a moment whenever they reconnect, or an agent restarts. So an operator's
// word that the peer has gone is not taken sooner than this.
inline Result<> check_silence(std::string_view peer, Instant silent_since, const Settings& settings,
                              Instant now) {
  Duration least = std::min<Duration>(settings.peer_timeout, 5s), silent = now - silent_since;
  if (silent >= least) return {};
  return fail(Error::Kind::kRefused, "{} has been out of reach for only {}; try again in {}", peer,
              format_duration(silent), format_duration(least - silent));
}

// Cancelling what is cancelled does no harm, and any other ending is not what was asked for.
inline Result<> answer_to_late_cancel(Stage ending, Resumption resumption = Resumption::kDone) {
  if (resumption == Resumption::kVmmGone) {
    return fail(Error::Kind::kRefused, "the VMM here exited before it had resumed the VM");
  }
  if (resumption == Resumption::kGivenUp) {
    return fail(Error::Kind::kRefused, "the migration has ended, and the VM is still paused here");
  }
  if (ending == Stage::kCancelled) return {};
  return fail(Error::Kind::kRefused, "the migration has already {}",
              ending == Stage::kFailed ? "failed" : "ended");
}

}  // namespace pageferry
