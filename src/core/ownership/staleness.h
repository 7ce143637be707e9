#pragma once

#include <span>

#include "core/ownership/evidence.h"

// A paused copy is stale once the VM has run elsewhere, since its disks have then moved on.
namespace pageferry::ownership {

// Whether `other`, of the same VM, shows that it has run since `copy` was paused.
bool shows_stale(const Move& other, const Move& copy);
// Whether anything on this host does.
bool has_run_since(const Move& copy, const Evidence& evidence);

// For an operator's retry or take-back at the source.
Result<> check_may_revive(const Move& copy, const Evidence& evidence, ManagersEvidence manager);
// For a take-over. `stage` is the ledger's, since a later attempt is shown in an earlier one's
// phase.
Result<> check_may_take_over(const Move& copy, Stage stage, const TakeOverEvidence& evidence);

// The migration among `moves` that has left the VM paused in that VMM, or null.
const Move* find_left_paused(VmmId vmm, std::span<const Move> moves);
// Whether `vmm` may be told once more to resume the VM that `ended` has left paused.
bool may_resume_again(const Move& ended, VmmId vmm, std::span<const Move> listed);

// Whether the history has to note that `booter` has started the VM of `saved`, so that its copy
// stays stale when that VMM has gone.
bool is_outdated_by_boot(const Move& saved, VmmId booter, std::span<const Record> under_way);
// Only a ledger can show that a boot came before the pause, and so was of another VM.
bool is_before_pause(const Move& saved, std::span<const Record> under_way);

// Whether the move has made this host the VM's owner, though memory may have yet to arrive.
bool has_taken_vm_in(const Record& move);
// Whether this host may hold a copy for the move. Its VMM need not live for that.
bool may_hold_copy(const Record& move);
// Whether it has ended, and no other host can have got the VM from this source.
bool has_kept_vm_here(const Record& move);

}  // namespace pageferry::ownership
