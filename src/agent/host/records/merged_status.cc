#include "agent/host/records/merged_status.h"

#include "agent/host/records/as_shown.h"

namespace pageferry {
namespace {

// A failed attempt stays on the roster for a moment after its record is written. Its source's last
// word, or an operator's `abandon`, closes only the record.
bool is_over(const v1::Migration& live, const v1::Migration& stored) {
  return has_ended(live) ||
         (awaits_last_word(live) && stored.berth() == live.berth() && is_closed(stored));
}

void show_without_ledger(v1::Migration& open, const StatusSources& sources) {
  open.clear_phase();  // Only the ledger knows how far it has come.
  open.clear_standstill();
  open.clear_awaits_turn();
  open.clear_is_auditing();
  open.set_waiting_for("its VMM to attach again; if that has exited, abandon it");
  open.set_vmm_may_return(!sources.live && sources.vmm_may_return);
  if (!sources.live && !open.vmm_may_return()) sources.shown.show_ending(open);
}

}  // namespace

v1::Migration merged_status(StatusSources sources) {
  if (!sources.stored || (sources.live && !is_over(*sources.live, *sources.stored)))
    return *std::move(sources.live);
  v1::Migration& past = *sources.stored;
  if (!sources.is_of_this_boot) past.clear_started_steady_ms();
  if (!has_ended(past)) show_without_ledger(past, sources);
  if (!past.vmm_may_return() && sources.shown.show_other_attempt(past)) forget_blackout(past);
  if (past.still_paused() && past.has_presence_id()) past.set_vmm_has_gone(sources.vmm_has_gone);
  return sources.live && !has_ended(past) ? *std::move(sources.live) : as_shown(std::move(past));
}

}  // namespace pageferry
