// What an operator can ask of a destination, and is told by it.

#include "core/handover/destination.h"

namespace pageferry {

using enum Stage;
using Error::Kind::kPending;
using Error::Kind::kRefused;

Result<> Destination::cancel(Instant now) {
  if (has_ended(stage())) return answer_to_late_cancel(stage());
  if (stage() == kHandedOver) {
    return fail(kRefused, "too late: the VM has been handed over, and its latest writes are here");
  }
  if (source_lost_)
    return fail(kRefused, "{} no longer has the VM, so it cannot stay there", peer());
  if (stage() == kPreparing) {
    // The source does not pause until it has heard that the memory here is ready.
    advance(kCancelled, now, "cancelled by an operator at the destination");
    return {};
  }
  if (ledger_.record().wants_cancel == 0) {
    ledger_.update([](Record& record) { record.wants_cancel = 1; });
    lane_status_.tell_again();
    wakeups_.everyone();
  }
  return fail(kPending,
              "only {} can tell whether the VM can stay there, and it has not answered yet. The "
              "request stands; see `pageferry status`",
              peer());
}

Result<> Destination::abandon(Instant now) {
  if (has_ended(stage())) return fail(kRefused, "the migration has already ended");
  if (!lane_status_.up().empty() && !source_lost_ && !vmm_failure_) {
    return fail(
        kRefused, "{} can be reached, so {}", peer(),
        stage() < kHandedOver ? "use cancel instead" : "the migration will finish by itself");
  }
  // A source that comes back after all can still run a VM that has never run here.
  advance(stage() == kHandedOver || source_lost_ ? kLost : kFailed, now,
          "abandoned by an operator at the destination");
  return {};
}

Result<> Destination::take_over(Instant now) {
  if (has_ended(stage())) return fail(kRefused, "the migration has already ended");
  if (stage() == kHandedOver) return fail(kRefused, "this host owns the VM already");
  if (stage() < kPaused) return fail(kRefused, "the VM's state has not been loaded here");
  if (!holds_whole_vm()) {
    return fail(kRefused, "{} of the VM's memory is missing here",
                format_size(receiver_.missing_bytes()));
  }
  // A source that has said that it lost the VM never runs it again, whether it answers or not.
  if (!source_lost_) PF_TRY(check_source_may_be_off(now));
  take_ownership(now, "taken over by an operator, who stated that the source was powered off");
  return {};
}

Result<> Destination::check_source_may_be_off(Instant now) const {
  if (!lane_status_.up().empty())
    return fail(kRefused, "{} answers, so it is not powered off", peer());
  if (ledger_.record().has_asked_to_keep != 0) {
    return fail(kRefused, "{} was asked to cancel the move, and so may have run the VM again",
                peer());
  }
  // Lanes are also down for a moment whenever they reconnect, or an agent restarts.
  if (Duration silent = now - lane_status_.down_since(); silent < settings_.peer_timeout) {
    return fail(kRefused, "{} has been out of reach for only {}; try again in {}", peer(),
                format_duration(silent), format_duration(settings_.peer_timeout - silent));
  }
  return {};
}

Summary Destination::summary(Instant now) const {
  wire::Progress progress = progress_;
  if (receiver_.frozen()) progress.remaining_bytes = receiver_.missing_bytes();
  if (stage() == kCompleted) progress.millionths = 1'000'000;
  return {.record = ledger_.record(),
          .wound_up = wound_up_,
          .waiting_for = waiting_for(now),
          .progress = progress,
          .faults = faults_.times(),
          .lending = lending_figures(),
          .resumed = began_after_handover_ ? kNever : resumed_,
          .transferred_bytes = received_bytes_,
          .reconnects = lane_status_.reconnects(),
          .placed_twice = placed_twice_,
          .waiting_vcpus = has_ended(stage()) ? 0 : stalls_.waiting(),
          .longest_wait = has_ended(stage()) ? 0s : stalls_.longest_wait(now)};
}

void Destination::observe(Observation& into, Instant now) const {
  into.time = std::min(now, ledger_.record().ended);
  into.summary = summary(now);
  into.cuts = lane_status_.cuts();
  into.fault_times = faults_.histogram();
  into.stalls.assign(stalls_.accounts().begin(), stalls_.accounts().end());
  into.most_waiting = stalls_.most_waiting();
}

std::optional<wire::LendingFigures> Destination::lending_figures() const {
  return lending_ ? std::optional(lending_->figures()) : std::nullopt;
}

std::string Destination::waiting_for(Instant now) const {
  if (has_ended(stage())) return {};
  if (vmm_failure_) {
    return fmt::format("the VMM here to {} the VM, which keeps failing ({})",
                       stage() == kHandedOver ? "resume" : "load", vmm_failure_->view());
  }
  if (stage() == kHandedOver && receiver_.missing_bytes() == 0 && lending_ &&
      !lending_->all_taken_back()) {
    return "the VMM to take back lent pages, which it cannot while they are pinned for I/O";
  }
  if (shortage_) return fmt::format("memory on this host ({})", shortage_->view());
  std::string missing = format_size(receiver_.missing_bytes());
  if (source_lost_ && stage() == kPaused) {
    return fmt::format("take-over or abandon: all of the VM is here, and {} has lost it ({})",
                       peer(), source_lost_->view());
  }
  if (source_lost_ && stage() == kHandedOver && !holds_whole_vm()) {
    return fmt::format("{} of memory that {} no longer has ({}); only abandon ends this", missing,
                       peer(), source_lost_->view());
  }
  std::string outage = lane_status_.describe_outage(peer(), now);
  if (outage.empty() && next_task() == Task::kResume &&
      ledger_.record().handed_over <= now - settings_.silence) {
    return "the VMM here to resume the VM";
  }
  if (asks_to_keep()) {
    return fmt::format("{}, to decide on the cancel", outage.empty() ? peer() : outage);
  }
  if (outage.empty() || (stage() < kPaused && !knows_of_pause())) return outage;
  if (stage() < kHandedOver) {
    return fmt::format("{}, to say which host runs the VM{}", outage,
                       holds_whole_vm() ? "; all of it is here" : "");
  }
  return fmt::format("{}, which has {} of the VM's memory", outage, missing);
}

}  // namespace pageferry
