#pragma once

#include <span>

#include "core/ownership/move.h"

// A destination can have several attempts at one migration, since a stalled VMM may bring one back
// whose place another has taken. These rules say which of them counts.
namespace pageferry::ownership {

// Whether another attempt has taken the VM. `saved` has to be read after `under_way`, and neither
// is needed unless it can_be_superseded().
bool can_be_superseded(const Record& attempt);
bool is_superseded(const Record& attempt, std::span<const Record> under_way,
                   const std::optional<Move>& saved);

// Whether `saved` is of another attempt, which for all it says has run the VM. `followed` is the
// one that the source had left when `attempt` began.
bool may_have_been_overtaken(const Move& attempt, const std::optional<Move>& saved,
                             AttemptId followed);

// Whether `news` may replace `saved` in the history. It `is_inherited` if an earlier agent began
// it.
bool may_save(const Move& news, const std::optional<Move>& saved, bool is_inherited);

// For the ledger of an attempt that begins, where the source has left the one called `after`.
void follow_attempt(AttemptId after, const std::optional<Move>& saved, Ledger& ledger);

// A ledger from before the pause shows that the boots noted so far were of another VM.
enum class NotedBoots : uint8_t {
  kStand,
  kVoidInHistory,
  // The history has lost the migration. If the note of what was shown is of another attempt, they
  // stand after all, and the ledger has to be told with doubt_ledger().
  kVoidInNote,
};

// `vmm` has attached with `ledger`. This brings the ledger up to what the host has heard meanwhile,
// or fails if the VMM has to be turned away. `saved` has to be read after `under_way`.
Result<NotedBoots> pick_up(Ledger& ledger, VmmId vmm, std::span<const Record> under_way,
                           std::optional<Move> saved, Instant now);
// Another attempt may have paused the VM, so no later agent may go by this ledger either.
void doubt_ledger(Ledger& ledger);

}  // namespace pageferry::ownership
