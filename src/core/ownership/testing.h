#pragma once

#include "core/ownership/evidence.h"
#include "core/testing.h"

namespace pageferry::ownership {

inline constexpr MigrationId kId{1};
inline constexpr AttemptId kFirst{7}, kSecond{9};
inline constexpr VmmId kOwnVmm = 100, kOtherVmm = 200;

// This host's account of a VM that is paused for its move to or from "a".
inline Move paused(Role role, AttemptId attempt = kFirst) {
  return {.id = kId,
          .vm = "db",
          .role = role,
          .peer = "a",
          .attempt = attempt,
          .place = {10, 0},
          .vmm = kOwnVmm,
          .phase = Phase::kHandover};
}

inline Move ended(Move move, Outcome outcome) {
  move.phase = Phase::kEnded;
  move.outcome = outcome;
  return move;
}

// An attempt that has failed here, after which the source may make another.
inline Move kept(AttemptId attempt = kFirst) {
  Move move = ended(paused(Role::kDestination, attempt), Outcome::kFailed);
  move.kept_in = Phase::kHandover;
  return move;
}

// Another migration of that VM, which began later.
inline Move later(Role role, Phase phase = Phase::kPrecopy) {
  return {.id = {2}, .vm = "db", .role = role, .place = {11, 0}, .phase = phase};
}

inline Record attempt_at(Stage stage, AttemptId attempt = kFirst) {
  return {.role = Role::kDestination,
          .id = kId,
          .attempt = attempt,
          .peer = std::string_view("a"),
          .stage = stage};
}

}  // namespace pageferry::ownership
