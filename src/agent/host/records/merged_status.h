#pragma once

#include <optional>

#include "agent/host/records/shown_figures.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// All that a host knows of one migration. It has a live status, a stored one, or both.
struct StatusSources {
  std::optional<v1::Migration> live;    // From the ledger of its attempt on the roster.
  std::optional<v1::Migration> stored;  // From the history, which may be behind or restored.
  ShownFigures::Figures shown;          // What agents of this boot have told of it.
  bool is_of_this_boot = true;          // The stored one.
  bool vmm_may_return = false;          // That of the stored one has yet to attach again.
  bool vmm_has_gone = false;            // That which the stored one has left paused.
};

// The status that `list`, `status`, the orders and the fleet's reports all get. It reads nothing
// else.
v1::Migration merged_status(StatusSources sources);

}  // namespace pageferry
