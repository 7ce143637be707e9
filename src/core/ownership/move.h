#pragma once

#include <optional>
#include <string>
#include <utility>

#include "core/handover/admission.h"
#include "core/migration/summary.h"

// Which copy of a VM may run, given all that a host knows. The handover settles that within one
// attempt. These rules cover what lies outside it: other attempts, other migrations and fresh
// boots. They read nothing, and are given their evidence. docs/ownership.md has the whole picture.
namespace pageferry::ownership {

// Both are numbered as in the API.
enum class Phase : uint8_t { kUnknown, kPrepare, kPrecopy, kHandover, kPostcopy, kEnded };
enum class Outcome : uint8_t { kNone, kCompleted, kCancelled, kFailed, kLost, kUnknown };

// Tells the VMMs of one host apart.
using VmmId = uint32_t;

// One host's account of one migration, from its ledger or from the history.
struct Move {
  MigrationId id;
  std::string vm;
  Role role = Role::kSource;
  std::string peer;
  AttemptId attempt;
  // At a destination, the attempt that the source had left when this one began. Zero for a first.
  std::optional<AttemptId> followed;
  std::pair<uint64_t, int64_t> place;  // Among this host's migrations.
  VmmId vmm = 0;                       // Once it has one.
  bool is_managed = false;
  Ticket vmm_ticket;  // Zero if it is not known.

  Phase phase = Phase::kUnknown;
  Outcome outcome = Outcome::kNone;
  // The VM was to stay, but the source's VMM exited before it had resumed it, so `outcome` is
  // kLost.
  Outcome outcome_for_peer = Outcome::kNone;
  // A destination's attempt has failed in this phase, and the source may make another. With kEnded,
  // an operator has given up waiting for the source's word.
  std::optional<Phase> kept_in;
  bool source_has_ended = false;  // As it has told the destination.
  bool still_paused = false;      // The VM has stayed, and its VMM would not resume it.
  bool runs_twice = false;
  bool vm_started_since_pause = false;  // On this host, by another VMM.
  MigrationId follows_cancelled;        // Its VMM's previous migration, if that was cancelled.

  // These are only passed on.
  std::string reason;
  Remark remark = Remark::kNone;
  wire::Progress progress;
  wire::FaultTimes faults;

  bool has_ended() const { return phase == Phase::kEnded; }
  bool has_stayed() const { return outcome == Outcome::kCancelled || outcome == Outcome::kFailed; }
  bool awaits_last_word() const { return kept_in && kept_in != Phase::kEnded; }
  bool source_may_resume() const { return kept_in && !source_has_ended; }
  bool began_before(const Move& other) const { return place < other.place; }
};

// All of the account that the ledger has. It has ended only if `is_over`.
Move move_of(const Summary& summary, const Ledger& ledger, bool is_over);

// What a host tells its peer of a migration that has ended.
wire::Status ending_of(const Move& ended);

std::optional<Past> to_past(const std::optional<Move>& saved);

}  // namespace pageferry::ownership
