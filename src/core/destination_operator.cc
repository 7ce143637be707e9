// What an operator can ask of a destination, and is told by it.

#include "core/destination.h"

namespace pageferry {

using enum Stage;
using Error::Kind::kRefused;

Result<> Destination::cancel(Instant now) {
  if (stays_at_source(stage())) return {};
  if (has_ended(stage())) return fail(kRefused, "the migration has already ended");
  if (stage() == kHandedOver) {
    return fail(kRefused, "too late: the VM has been handed over, and its latest writes are here");
  }
  advance(kCancelled, now, "cancelled by an operator at the destination");
  return {};
}

Result<> Destination::abandon(Instant now) {
  if (has_ended(stage())) return fail(kRefused, "the migration has already ended");
  if (stage() < kHandedOver) {
    return fail(kRefused, "the VM has not run here, so the source can keep it; use cancel instead");
  }
  if (!links_.up().empty() && !source_lost_) {
    return fail(kRefused, "{} can be reached, so the migration will finish by itself", peer());
  }
  advance(kLost, now, "abandoned by an operator at the destination");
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
          .reconnects = links_.reconnects(),
          .placed_twice = placed_twice_,
          .waiting_vcpus = has_ended(stage()) ? 0 : stalls_.waiting(),
          .longest_wait = has_ended(stage()) ? 0s : stalls_.longest_wait(now)};
}

void Destination::observe(Observation& into, Instant now) const {
  into.time = std::min(now, ledger_.record().ended);
  into.summary = summary(now);
  into.cuts = links_.cuts();
  into.fault_times = faults_.histogram();
  into.stalls.assign(stalls_.accounts().begin(), stalls_.accounts().end());
  into.most_waiting = stalls_.most_waiting();
}

std::optional<wire::LendingFigures> Destination::lending_figures() const {
  return lending_ ? std::optional(lending_->figures()) : std::nullopt;
}

std::string Destination::waiting_for(Instant now) const {
  if (awaits_echo())
    return fmt::format("{} to hear of the cancel; the VMM stays till then", peer());
  if (has_ended(stage())) return {};
  if (stage() == kHandedOver && receiver_.missing_bytes() == 0 && lending_ &&
      !lending_->all_taken_back()) {
    return "the VMM to take back lent pages, which it cannot while they are pinned for I/O";
  }
  std::string missing = format_size(receiver_.missing_bytes());
  if (source_lost_) {
    return fmt::format("{} of memory that {} no longer has ({}); only abandon ends this", missing,
                       peer(), source_lost_->view());
  }
  std::string outage = links_.describe_outage(peer(), now);
  if (outage.empty() && next_chore() == Chore::kResume &&
      ledger_.record().handed_over <= now - settings_.silence) {
    return "the VMM here to resume the VM";
  }
  if (outage.empty() || stage() < kPaused) return outage;
  if (stage() == kPaused) return fmt::format("{}, to say which host runs the VM", outage);
  return fmt::format("{}, which has {} of the VM's memory", outage, missing);
}

}  // namespace pageferry
