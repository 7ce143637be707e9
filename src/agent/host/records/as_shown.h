#pragma once

#include <string_view>

#include "pageferry/v1/agent.pb.h"

// How a migration's record is shown to operators.
namespace pageferry {

inline bool has_ended(const v1::Migration& known) { return known.phase() == v1::PHASE_ENDED; }

// An attempt that has failed is no ending while the source may begin another.
v1::Migration as_shown(v1::Migration status);
void show_as_unknown(v1::Migration& open, std::string_view why);
// Makes the status of a migration that left its VM paused say that the VM has been resumed since.
void show_as_resumed(v1::Migration& ended);
bool awaits_last_word(const v1::Migration& status);
// Whether a record is shown as ended.
inline bool is_closed(const v1::Migration& past) {
  return has_ended(past) && !awaits_last_word(past);
}

// For a status that lacks an edge of the blackout. A part must not pass for the whole.
void forget_blackout(v1::Migration& migration);

}  // namespace pageferry
