// What an operator can ask of a source, and is told by it.

#include <cmath>

#include "core/handover/source.h"

namespace pageferry {

using enum Stage;
using Error::Kind::kRefused;

// A destination may have to launch a VMM, and has to allocate all memory.
constexpr Duration kUsualPreparation = 2s;

Result<> Source::cancel(Instant now) {
  if (has_ended(stage())) return answer_to_late_cancel(stage());
  if (stage() == kHandedOver) {
    return fail(kRefused, "too late: the VM has been handed over, and its latest writes are on {}",
                peer());
  }
  if (vmm_gone_) return fail(kRefused, "the VMM here has exited, so the VM can only move on");
  advance(kCancelled, now, "cancelled by an operator");
  return {};
}

Result<> Source::switch_over(Instant now) {
  if (has_ended(stage())) return fail(kRefused, "the migration has already ended");
  passes_.handle_order();
  step(now);
  return {};
}

Result<> Source::abandon(Instant now) {
  if (has_ended(stage())) return fail(kRefused, "the migration has already ended");
  if (stage() < kHandedOver && !vmm_gone_) {
    return fail(kRefused, "the VM can still run on here; use cancel instead");
  }
  if (!lane_status_.up().empty()) {
    return fail(kRefused, "{} can be reached, so the migration will finish by itself", peer());
  }
  advance(kLost, now, "abandoned by an operator at the source");
  return {};
}

Summary Source::summary(Instant now) const {
  return {.record = ledger_.record(),
          .wound_up = wound_up_,
          .waiting_for = waiting_for(now),
          .progress = progress(),
          .faults = faults_,
          .lending = lending_,
          .resumed = began_after_handover_ ? kNever : peer_resumed_,
          .transferred_bytes = sender_.sent_bytes(),
          .reconnects = lane_status_.reconnects(),
          .dirty_rate = passes_.dirty_rate(),
          .tracking = stage() == kPreparing ? std::nullopt : std::optional(tracking_),
          .tracking_note = tracking_note_,
          .missed_blocks =
              ledger_.record().verify != 0 ? std::optional(table_.missed_blocks()) : std::nullopt};
}

void Source::observe(Observation& into, Instant now) const {
  into.time = std::min(now, ledger_.record().ended);
  into.summary = summary(now);
  into.cuts = lane_status_.cuts();
  into.examined_bytes = sender_.examined_bytes();
  into.round_trip = sender_.round_trip();
}

// The first pass counts for 70%, each later one for half of what is left to 85%, and the last for
// the rest.
wire::Progress Source::progress() const {
  const Record& record = ledger_.record();
  uint64_t remaining = stage() == kCompleted ? 0 : table_.remaining_bytes();
  double swept = 1 - static_cast<double>(remaining) / static_cast<double>(ledger_.layout().bytes());
  double share = 0;
  if (table_.frozen()) {
    share = std::lerp(std::min(record.progress_at_pause / 1e6, 1.0), 1.0, swept);
  } else {
    double passes = record.passes + (passes_.under_way() ? swept : 0);
    share = passes < 1 ? 0.7 * passes : 0.85 - 0.15 * std::exp2(1 - passes);
  }
  return {static_cast<uint32_t>(share * 1e6), record.passes, remaining};
}

std::string Source::waiting_for(Instant now) const {
  Task task = next_task();
  if (task == Task::kResume) return "the VMM here to resume the VM";
  if (has_ended(stage())) return {};
  if (std::string outage = lane_status_.describe_outage(peer(), now); !outage.empty()) {
    return last_trouble_.empty() ? outage : fmt::format("{} ({})", outage, last_trouble_);
  }
  if (stage() == kPreparing && prepared_ &&
      ledger_.record().started < now - kUsualPreparation - settings_.notable_wait()) {
    return fmt::format("{} to prepare a VMM and its memory", peer());
  }
  if (stage() == kHandedOver || ledger_.record().paused > now - settings_.notable_wait()) return {};
  if (lane_status_.up().empty()) return fmt::format("the agent on {}", peer());
  return task == Task::kPause ? "the VMM here to pause the VM"
                              : fmt::format("the VMM on {} to load the VM", peer());
}

}  // namespace pageferry
