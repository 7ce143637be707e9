#pragma once

#include <optional>

#include "core/ownership/move.h"

// What has become of a domain that libvirt was to move off this host. One such move has up to three
// records: the agent's own migration, QEMU's account of its own, and the run of
// `libvirt.migrate_command`. Only these rules join them, and what could not be asked never counts
// as "no".
namespace pageferry::ownership {

// What the QEMU that took part in a move says of its vCPUs.
enum class Vcpus : uint8_t {
  kUntold,
  kRunning,
  kStoppedBefore,  // Since before the move, and by no earlier one.
  kStoppedByMove,  // Since this move or an earlier one.
  kStoppedSince    // They have run after it.
};

// What libvirtd says of a domain's state.
enum class DomainState : uint8_t {
  kAway,     // It is down or stalled, and will be back.
  kRefused,  // It does not let the agent ask, or its answer settles nothing.
  kRunning,
  kPaused,
  kStarting,
  kPausedForMove,
  kLeftInPostcopy
};

inline bool is_unanswered(DomainState state) {
  return state == DomainState::kAway || state == DomainState::kRefused;
}

// What it says of a domain's job.
enum class DomainJob : uint8_t { kAway, kRefused, kNone, kIncoming, kOther };

// One look at the domain at its source.
struct Sighting {
  std::optional<bool> is_here;  // libvirt lists the QEMU that took part. Nothing if that is unread.
  Vcpus vcpus = Vcpus::kUntold;
  DomainState state = DomainState::kRefused;
  DomainJob job = DomainJob::kRefused;
  bool libvirtd_has_restarted = false;  // Since the move began.
  bool has_heard_all = false;           // That QEMU has told this agent of every try.
  bool has_run_again = false;           // That QEMU has said so, since the latest try paused it.
  bool libvirtd_was_off = false;        // All the while since the move began.
  bool would_tell = false;              // That QEMU has the adapter, and was heard at the order.
};

// The latest try to send the domain's memory, by the word of whoever carried it. It has completed
// only if its destination has said so, to the agent, to QEMU or to libvirt.
struct Transfer {
  enum class Carrier : uint8_t { kNobody, kPageferry, kQemu };

  Carrier carrier = Carrier::kNobody;
  Outcome outcome = Outcome::kNone;
  bool shut_down = false;
  bool had_blackout = false;
  // QEMU's own postcopy completes once all memory is there, though the guest may never run.
  bool used_qemus_postcopy = false;
};

// It has ended before it paused the domain, so what becomes of that is not its doing.
bool has_left_it_running(const Transfer& transfer);

// A run of `libvirt.migrate_command`.
struct Order {
  Outcome verdict = Outcome::kNone;  // That of judge_order(), which is given once and is kept.
  // libvirt is done with a paused domain before the agents have handed it over. So its success
  // proves an arrival only if they never offered the domain.
  bool was_never_offered = false;
};

struct DomainEvidence {
  std::optional<Transfer> transfer;
  std::optional<Order> order;
  Sighting now;
};

struct DomainFate {
  Outcome outcome = Outcome::kNone;  // kNone while the move is open.
  bool is_left_paused = false;       // It has stayed, and has not run since a move paused it.
  // Whether the copy here may be moved again. One that is paused may be stale, or would arrive
  // paused by a move that counts as a success. Nothing if only libvirtd could tell.
  std::optional<bool> may_move_again = true;
};

DomainFate fate_of(const DomainEvidence& evidence);

enum class OrderVerdict : uint8_t {
  kNotYet,
  kMoved,
  kStayed,
  // With these, the outcome is unknown.
  kGone,
  kLeftInPostcopy,
  kLeftPaused,
  kUnanswered
};

// For an order whose command has exited, unless it did so with 0 and the domain was gone by then:
// that is kMoved. `transfer` is the latest that it has led to.
OrderVerdict judge_order(std::optional<Transfer> transfer, const Sighting& now);
Outcome outcome_of(OrderVerdict verdict);

}  // namespace pageferry::ownership
