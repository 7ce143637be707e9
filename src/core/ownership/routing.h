#pragma once

#include <variant>

#include "core/ownership/evidence.h"

// What a destination does with a call from `peer`, as its certificate names it. admission.h finds
// the migration that the call belongs to. This adds what else the host knows of the VM.
namespace pageferry::ownership {

// A Reject or a Status is the whole answer.
using Verdict =
    std::variant<wire::Reject, wire::Status, JoinMigration, BeginMigration, AnswerDryRun>;

// Whether the first three fields of the evidence decide it, as for the lanes of a first attempt.
bool is_routine(const wire::Hello& hello, std::string_view peer, const CallEvidence& evidence);

// What the history has to note of the call, if it is the last word that `saved` waits for.
std::optional<LastWord> last_word_in(const wire::Hello& hello, std::string_view peer,
                                     const std::optional<Move>& saved);

// A peer that `is_welcome` may send VMs here. No other learns which VMs this host runs.
Verdict route(const wire::Hello& hello, std::string_view peer, bool is_welcome,
              const CallEvidence& evidence);

// A refusal lets the source resume its own copy, so it has to say if the VM has run here since.
void warn_of_later_run(const Move& copy, const Evidence& evidence, wire::Status& refusal);

}  // namespace pageferry::ownership
