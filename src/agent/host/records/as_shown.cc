#include "agent/host/records/as_shown.h"

#include <fmt/format.h>

namespace pageferry {

bool awaits_last_word(const v1::Migration& status) {
  return status.has_kept_in() && status.kept_in() != v1::PHASE_ENDED;
}

v1::Migration as_shown(v1::Migration status) {
  status.clear_boot_id();
  // The destination has run the VM, which makes two runs only if this copy is resumed.
  if (status.runs_twice() && status.still_paused()) {
    status.clear_runs_twice();
    status.set_paused_copy_is_stale(true);
  }
  if (!status.has_kept_in()) return status;
  status.set_phase(status.kept_in());
  status.set_outcome(v1::OUTCOME_UNKNOWN);
  forget_blackout(status);  // It goes on after this attempt.
  if (!awaits_last_word(status)) return status;
  status.clear_outcome();
  status.set_waiting_for(
      fmt::format("{0} to say that the VM runs on there, or else retry or abandon on {0}; if that "
                  "host is gone or has forgotten it, abandon here ({1})",
                  status.peer(), status.reason()));
  status.clear_reason();
  return status;
}

void show_as_unknown(v1::Migration& open, std::string_view why) {
  open.set_phase(v1::PHASE_ENDED);
  open.set_outcome(v1::OUTCOME_UNKNOWN);
  open.set_reason(std::string(why));
  open.clear_waiting_for();
  open.clear_standstill();
}

void show_as_resumed(v1::Migration& ended) {
  ended.clear_still_paused();
  ended.set_reason("an operator had it resumed; before that, " + ended.reason());
}

void forget_blackout(v1::Migration& migration) {
  migration.clear_blackout_ms();
  migration.clear_blackout_is_at_least();
  migration.set_blackout_is_unknown(true);
}

}  // namespace pageferry
