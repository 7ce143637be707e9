// What a Source tells of itself: its summary, its progress, and what it waits for. Nothing here
// changes a migration.

#include <cmath>

#include "core/migration/source.h"

namespace pageferry {
namespace {

using enum Stage;

// A destination may have to launch a VMM, and has to allocate all memory.
constexpr Duration kUsualPreparation = 2s;

}  // namespace

Summary Source::summary(Instant now) const {
  // A Source that began after the pause cannot speak for what an earlier one has settled.
  const bool knows_tracking =
      stage() != kPreparing && (!began_after_pause_ || ledger_.record().fixed_passes == 0);
  const bool knows_missed = ledger_.record().verify != 0 && !began_after_pause_;
  return {.record = ledger_.record(),
          .cleaned_up = handover_.is_cleaned_up(),
          .resumption = handover_.resumption(),
          .waiting_for = waiting_for(now),
          .turn_awaited = turn_awaited(now),
          .turn_wait = ledger_.turn_wait(),
          .is_auditing = stage() == kCompleted && next_task() == Task::kRelease,
          .standstill = standstill(now),
          .silent_since = lane_status_.down_since(),
          .is_held_back =
              stage() == kCopying && precopy_.cap().applies() && precopy_.cap().is_holding(),
          .offer = offer(),
          .may_be_refused = handover_.peer_resumed() == kNever,
          .is_given_back = ledger_.is_given_back(),
          .is_unsure = ledger_.marks().is_unsure != 0,
          .backlog = table_.frozen() ? std::nullopt : precopy_.cap().backlog(),
          .progress = progress(),
          .faults = faults_,
          .vcpu_stall = vcpu_stall_,
          .lending = lending_,
          .resumed = began_after_handover_ ? kNever : handover_.peer_resumed(),
          .handed_over = handed_to_this_attempt(ledger_.record(), ledger_.marks()),
          .stopped = steps_[BlackoutStep::kVmmPrepare].until,
          .transferred_bytes = sender_.sent_bytes(),
          .saved_bytes = sender_.saved_bytes(),
          .reconnects = lane_status_.reconnects(),
          .dirty_rate = precopy_.passes().dirty_rate(),
          .host_max_rate = link_.limit().rate(),
          .contended = link_.capacity().is_contended(),
          .tracking = knows_tracking ? std::optional(tracking()) : std::nullopt,
          .tracking_note = precopy_.tracking().note(),
          .missed_blocks = knows_missed ? std::optional(table_.missed_blocks()) : std::nullopt,
          .throttled = stage() == kCopying && precopy_.cap().is_throttled(now)};
}

void Source::observe(Observation& into, Instant now) const {
  into.time = std::min(now, ledger_.record().ended);
  into.summary = summary(now);
  into.cuts = lane_status_.cuts();
  into.examined_bytes = sender_.examined_bytes();
  into.round_trip = sender_.round_trip();
  into.epoch = ledger_.record().epoch;
  into.link_rate = link_.likely_rate();
  into.host_rate = link_.capacity().is_contended() ? link_.rate() : into.link_rate;
  into.link_before_pause = idle_.before_pause();
  into.link_after_pause = idle_.after_pause();
  into.steps = steps_;
  into.passes = precopy_.log(into.time);
}

// The first pass counts for 70%, each later one for half of what is left to 85%, and the last for
// the rest.
wire::Progress Source::progress() const {
  const Record& record = ledger_.record();
  uint64_t remaining = stage() == kCompleted ? 0 : sweep_.remaining_bytes();
  double swept = 1 - static_cast<double>(remaining) / static_cast<double>(ledger_.layout().bytes());
  double share = 0;
  if (table_.frozen()) {
    share = std::lerp(std::min(record.progress_at_pause / 1e6, 1.0), 1.0, swept);
  } else {
    double passes = record.passes + (precopy_.passes().under_way() ? swept : 0);
    share = passes < 1 ? 0.7 * passes : 0.85 - 0.15 * std::exp2(1 - passes);
    // On a slow link the sweep is over long before the pass is.
    remaining = std::min(remaining + table_.taken_bytes(), ledger_.layout().bytes());
  }
  return {static_cast<uint32_t>(share * 1e6), record.passes, remaining};
}

Standstill Source::standstill(Instant now) const {
  if (has_ended(stage()) || handover_.has_left_attempt()) return Standstill::kNone;
  if (handover_.is_held_in_doubt()) return Standstill::kAwaitsOperator;
  if (handover_.is_between_attempts())
    return waits_for_operator(now) ? Standstill::kAwaitsOperator : Standstill::kNone;
  bool is_disowned = last_refusal_ == wire::Refusal::kNoRecord &&
                     !lane_status_.describe_outage(peer(), now).empty();
  return is_disowned ? Standstill::kDisowned : Standstill::kNone;
}

std::string Source::turn_awaited(Instant now) const {
  if (stage() != kCopying && !lacks_seat()) return {};
  if (turn_.queue() == Turn::Queue::kHere) return "its turn, after other VMs that leave this host";
  if (turn_.queue() == Turn::Queue::kAtDestination || lacks_seat())
    return fmt::format("its turn, after other VMs that go to {}", peer());
  bool makes_way = turn_.makes_way() && turn_.held_up_since() <= now - settings_.notable_wait();
  return makes_way || precopy_.waits_for_others(now) ? "the postcopy of another VM on the same link"
                                                     : "";
}

std::string Source::waiting_for(Instant now) const {
  Task task = next_task();
  if (const auto& failure = handover_.resume_failure())
    return fmt::format("the VMM here to resume the VM, which keeps failing ({})", failure->view());
  if (waits_for_disk(task, ledger_.record(), settings_, now)) return std::string(kTheDisk);
  if (task == Task::kResume) return "the VMM here to resume the VM";
  if (stage() == kCompleted && task == Task::kRelease &&
      ledger_.record().ended <= now - settings_.notable_wait())
    return "its audit of the memory that it has not sent again";
  if (has_ended(stage())) return {};
  if (handover_.has_left_attempt()) return "this agent to leave an attempt that has failed";
  if (handover_.is_held_in_doubt())
    return "retry or abandon, since this or another domain of its name has been started here";
  if (handover_.is_between_attempts()) {
    bool has_heard = lane_status_.up().empty() && !last_trouble_.empty();
    std::string_view why = has_heard ? last_trouble_ : handover_.last_failure();
    if (waits_for_operator(now)) {
      return fmt::format("retry or abandon, since the VM's only copy is here{} ({})",
                         ledger_.unmarked_state_bytes() ? ", and no fence guards it" : "", why);
    }
    return fmt::format("another VMM on {} to take the VM, whose only copy is here ({})", peer(),
                       why);
  }
  if (auto why = vmm_at_work_.reason(now); why && stage() == kPreparing)
    return fmt::format("this host: {}", *why);
  if (lacks_seat()) return {};
  if (auto why = unreadable_.reason(now)) return fmt::format("memory here: {}", *why);
  if (std::string outage = lane_status_.describe_outage(peer(), now); !outage.empty()) {
    if (const auto& failure = handover_.take_back_failure())
      return fmt::format("{} (the take-back has failed, because {})", outage, failure->view());
    return last_trouble_.empty() ? outage : fmt::format("{} ({})", outage, last_trouble_);
  }
  if (unanswered_.time() >= settings_.notable_wait() && !handover_.is_offered()) {
    return fmt::format("{} to acknowledge what was sent, which it has not for {}", peer(),
                       format_duration(unanswered_.time()));
  }
  if (stage() == kPreparing && task != Task::kPrepare &&
      ledger_.record().started < now - kUsualPreparation - settings_.notable_wait()) {
    return fmt::format("{} to prepare a VMM and its memory", peer());
  }
  if (awaits_allocation() && turn_.has_begun() && !sender_.has_flights() &&
      std::max(last_ack_, ledger_.record().started) <= now - kUsualPreparation)
    return fmt::format("{} to allocate the VM's huge pages", peer());
  if (stage() == kHandedOver && sweep_.remaining_bytes() == 0 && !lane_status_.up().empty() &&
      std::max(last_ack_, ledger_.record().handed_over) <= now - settings_.notable_wait()) {
    return fmt::format("{}, which has all of the VM, to finish", peer());
  }
  if (stage() == kHandedOver || ledger_.record().paused > now - settings_.notable_wait()) return {};
  if (lane_status_.up().empty()) return fmt::format("the agent on {}", peer());
  if (handover_.is_left_without_state())
    return fmt::format("{} to load the VM, whose state is no longer here", peer());
  if (handover_.is_offered()) return "the VM's manager to say where it is to run";
  if (!may_use_postcopy() && handover_.peer_stage() == kPaused) return "the rest of its memory";
  return task == Task::kPause ? "the VMM here to pause the VM"
                              : fmt::format("the VMM on {} to load the VM", peer());
}

}  // namespace pageferry
