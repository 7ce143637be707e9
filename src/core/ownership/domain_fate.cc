#include "core/ownership/domain_fate.h"

namespace pageferry::ownership {
namespace {

using enum Outcome;
using enum Transfer::Carrier;

bool is_a_stay(Outcome outcome) { return outcome == kCancelled || outcome == kFailed; }

// A libvirtd that has restarted leaves a domain paused if it does not know what came of its move.
bool libvirt_holds_it_paused(const Sighting& now) {
  return now.state == DomainState::kPausedForMove ||
         (now.state == DomainState::kPaused && now.libvirtd_has_restarted);
}

Outcome join(const Transfer& transfer, const Order& order) {
  const Outcome told = transfer.outcome;
  bool is_ours = transfer.carrier == kPageferry;
  if (is_ours && (told == kNone || told == kLost || transfer.shut_down)) return told;
  // The command may try again, and libvirt may go on with QEMU's own migration.
  if (order.verdict == kNone) return kNone;
  if (told == kCompleted && transfer.used_qemus_postcopy && order.verdict == kUnknown)
    return kUnknown;
  if (transfer.shut_down || told == kCompleted) return told;
  if (order.verdict == kFailed && is_a_stay(told)) return is_ours ? told : kFailed;
  bool is_proven = order.verdict == kCompleted && (!is_ours || order.was_never_offered);
  return is_proven && !is_a_stay(told) ? kCompleted : kUnknown;
}

std::optional<bool> may_move_after(Outcome outcome, const Transfer& transfer, const Sighting& now) {
  if (outcome != kUnknown && !(is_a_stay(outcome) && transfer.carrier != kNobody)) return true;
  if (now.is_here == false || now.vcpus == Vcpus::kRunning || now.vcpus == Vcpus::kStoppedSince)
    return true;
  // libvirt also gives a migration as the reason for the pause of a domain that was saved while it
  // was paused. A move that found the guest stopped and failed in precopy has not paused it.
  bool was_paused_already =
      is_a_stay(outcome) && now.vcpus == Vcpus::kStoppedBefore && !transfer.had_blackout;
  if ((now.state == DomainState::kPausedForMove && !was_paused_already) ||
      now.state == DomainState::kLeftInPostcopy)
    return false;
  if (outcome == kUnknown && (now.vcpus != Vcpus::kUntold || libvirt_holds_it_paused(now)))
    return false;
  return is_unanswered(now.state) ? std::nullopt : std::optional(true);
}

}  // namespace

bool has_left_it_running(const Transfer& transfer) {
  return !transfer.had_blackout &&
         (transfer.outcome == kCancelled ||
          (transfer.outcome == kFailed && transfer.carrier == kPageferry));
}

DomainFate fate_of(const DomainEvidence& evidence) {
  const auto& [transfer, order, now] = evidence;
  Outcome outcome = kUnknown;
  if (order) outcome = order->verdict;
  if (transfer) outcome = order ? join(*transfer, *order) : transfer->outcome;

  // libvirt may have paused it for the move before that began. Or its QEMU tells nothing.
  bool is_by_libvirt = (now.vcpus == Vcpus::kStoppedBefore || now.vcpus == Vcpus::kUntold) &&
                       now.state == DomainState::kPausedForMove && transfer &&
                       transfer->had_blackout;
  return {.outcome = outcome,
          .is_left_paused = is_a_stay(outcome) && now.is_here != false &&
                            (now.vcpus == Vcpus::kStoppedByMove || is_by_libvirt),
          .may_move_again = may_move_after(outcome, transfer.value_or(Transfer{}), now)};
}

OrderVerdict judge_order(std::optional<Transfer> transfer, const Sighting& now) {
  using enum OrderVerdict;
  if (!now.is_here) return kNotYet;
  bool is_open = transfer && transfer->outcome == kNone;
  bool ran_on = transfer ? has_left_it_running(*transfer) ||
                               (is_a_stay(transfer->outcome) && now.has_run_again)
                         : now.would_tell;
  if (!*now.is_here && ran_on && now.has_heard_all) return kStayed;
  if (!*now.is_here) return is_open && transfer->carrier == kQemu ? kNotYet : kGone;
  if (now.state == DomainState::kLeftInPostcopy) return kLeftInPostcopy;
  if (now.libvirtd_was_off && !transfer) return kStayed;

  // With --p2p, libvirtd carries on with a move whose virsh has died or has given up on it.
  bool is_idle = now.job == DomainJob::kNone;
  if ((!is_idle && now.job != DomainJob::kRefused) || now.state == DomainState::kAway ||
      now.state == DomainState::kStarting)
    return kNotYet;
  if (is_open && (!is_idle || now.vcpus == Vcpus::kRunning)) return kNotYet;
  if (now.vcpus == Vcpus::kRunning && (is_idle || (transfer && is_a_stay(transfer->outcome))))
    return kStayed;
  if (!is_idle || is_unanswered(now.state)) return kUnanswered;
  // Only the adapter can tell that a paused domain was not sent whole before libvirt gave up.
  bool may_be_sent = now.state == DomainState::kPaused && now.vcpus == Vcpus::kUntold && !transfer;
  return libvirt_holds_it_paused(now) || may_be_sent ? kLeftPaused : kStayed;
}

Outcome outcome_of(OrderVerdict verdict) {
  if (verdict == OrderVerdict::kNotYet) return kNone;
  if (verdict == OrderVerdict::kMoved) return kCompleted;
  return verdict == OrderVerdict::kStayed ? kFailed : kUnknown;
}

}  // namespace pageferry::ownership
