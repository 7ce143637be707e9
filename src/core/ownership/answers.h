#pragma once

#include <vector>

#include "core/ownership/move.h"

// What a source makes of a destination's answer to a call that is no lane of the migration.
namespace pageferry::ownership {

// With neither, the host was silent.
struct Answer {
  std::optional<wire::Status> status;
  wire::Reject rejection;
};

// For the query before another attempt. Fails if `peer` shows that it has the VM or may have run
// it. If the source has `left` an attempt there unheard, the peer has to rule out a copy too.
Result<> check_has_no_vm(std::string_view peer, const Answer& answer, AttemptId left);

// On a migration of which the source has only a record without an ending. It is read in this order.
struct EndingEvidence {
  bool vmm_has_moved_on = false;  // It has attached, and has not brought this migration's ledger.
  std::optional<Stage> told;      // The destination's ending.
  Move noted;                     // The record, with the ending that was shown of it, if any.
  std::vector<Move> history;      // Of this VM.
  bool cancel_was_shown = false;
};

struct Conclusion {
  enum class Kind : uint8_t { kAskAgain, kNeverKnown, kArrived, kStayed };

  Kind kind = Kind::kAskAgain;
  bool was_cancelled = false;
  std::string_view proof;  // That it has stayed.
};

Conclusion work_out_ending(const Move& saved, const EndingEvidence& evidence);

}  // namespace pageferry::ownership
