#include "agent/migration/steering.h"

#include "base/limits.h"

namespace pageferry {
namespace {

pageferry_phase phase_of(const Summary& summary) {
  Stage stage = summary.record.stage;
  if (stage == Stage::kCompleted && summary.cleaned_up) return PAGEFERRY_PHASE_COMPLETED;
  // The VM comes back if the destination refuses it, and a manager must not take it for gone.
  if (stage == Stage::kHandedOver && summary.offer != wire::Offer::kNone &&
      summary.may_be_refused) {
    return PAGEFERRY_PHASE_OFFERED;
  }
  if (summary.is_promised) return PAGEFERRY_PHASE_PROMISED;
  if (stage == Stage::kCompleted || stage == Stage::kHandedOver) return PAGEFERRY_PHASE_HANDED_OVER;
  if (has_ended(stage)) {
    bool has_stayed = stays_at_source(stage) && summary.cleaned_up;
    return has_stayed ? PAGEFERRY_PHASE_STAYED : PAGEFERRY_PHASE_FAILING;
  }
  return summary.offer == wire::Offer::kNone ? PAGEFERRY_PHASE_COPYING : PAGEFERRY_PHASE_OFFERED;
}

uint64_t bytes_per_second(double gbit) {
  return static_cast<uint64_t>(Rate::gbit(gbit).bytes_per_second);
}

// Managers judge by this whether precopy converges, so it is what is dirty, and not what a pass has
// yet to look at.
uint64_t remaining_bytes(const Summary& summary) {
  uint64_t unswept = summary.progress.remaining_bytes;
  return summary.backlog && summary.record.passes > 1 ? summary.backlog->bytes : unswept;
}

// The forecast also knows when all memory has to be compared, which no pass shows.
uint64_t expected_downtime_ms(const Summary& summary) {
  if (!summary.backlog) return 0;
  return std::max(summary.backlog->time, summary.record.postcopy_forecast) / 1ms;
}

uint64_t throttle_percent(const v1::Throttle& throttle) {
  return throttle.active() && throttle.has_cpu_percent() ? 100 - throttle.cpu_percent() : 0;
}

}  // namespace

Terms terms_of(const vmm::Steer& orders) {
  bool lapses = orders.has(PAGEFERRY_CLAIM_LAPSES) &&
                orders.max_downtime_ms < static_cast<uint64_t>(kNever.time_since_epoch() / 1ms);
  return {
      .wants_vm = orders.has(PAGEFERRY_WANT_VM),
      .claim_lapses = lapses ? Instant(std::chrono::milliseconds(orders.max_downtime_ms)) : kNever,
      .asks_first = orders.has(PAGEFERRY_ASK_FIRST),
      .refuses_vm = orders.has(PAGEFERRY_REFUSE_VM),
      .wants_vm_unless_whole = orders.has(PAGEFERRY_WANT_VM_UNLESS_WHOLE),
      .starts_postcopy =
          orders.has(PAGEFERRY_ALLOW_POSTCOPY) && orders.has(PAGEFERRY_START_POSTCOPY),
      .allows_postcopy = orders.has(PAGEFERRY_ALLOW_POSTCOPY),
      .max_downtime = std::chrono::milliseconds(
          std::min<uint64_t>(orders.max_downtime_ms, Terms::kAnyDowntime.count())),
      .allows_throttle = orders.has(PAGEFERRY_ALLOW_THROTTLE)};
}

v1::Migration::PostcopyOrder postcopy_order_of(const vmm::Steer& orders) {
  if (!orders.has(PAGEFERRY_ALLOW_POSTCOPY)) return v1::Migration::POSTCOPY_ORDER_FORBIDDEN;
  return orders.has(PAGEFERRY_START_POSTCOPY) ? v1::Migration::POSTCOPY_ORDER_GIVEN
                                              : v1::Migration::POSTCOPY_ORDER_PERMITTED;
}

std::optional<Rate> max_rate_of(const vmm::Steer& orders) {
  Rate rate{static_cast<double>(orders.max_bytes_per_second)};
  if (orders.max_bytes_per_second == 0 || rate > kFastestRate) return {};
  return std::max(rate, kSlowestRate);
}

vmm::Progress progress_of(const Summary& summary, const v1::Migration& status) {
  return {.request = summary.record.request,
          .phase = phase_of(summary),
          .with_postcopy = summary.offer == wire::Offer::kWithPostcopy,
          .figures = {.memory_bytes = status.memory_bytes(),
                      .transferred_bytes = status.transferred_bytes(),
                      .remaining_bytes = remaining_bytes(summary),
                      .expected_downtime_ms = expected_downtime_ms(summary),
                      .passes = status.passes(),
                      .bytes_per_second = bytes_per_second(status.rate_gbit()),
                      .dirty_bytes_per_second = bytes_per_second(status.dirty_gbit()),
                      .faults = status.faults().count(),
                      .throttle_percent = throttle_percent(status.throttle())},
          .reason = status.reason()};
}

}  // namespace pageferry
