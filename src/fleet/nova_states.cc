// From its grant until its reboot a host refuses to start any domain, while its nova-compute goes
// on serving tenants. These tables say, for each state, what a tenant can then ask for and what
// comes of it. They follow Nova 26: the statuses are those of api/openstack/common.py, the actions
// that each allows are in compute/api.py, and their failures in compute/manager.py.

#include "fleet/nova_states.h"

#include <algorithm>
#include <array>

namespace pageferry::fleet {
namespace {

using enum NovaHold::Kind;

enum class Domain {
  kMovable,    // It runs, and Nova can move it.
  kUnmovable,  // It may run, and Nova will not move it.
  kBusy,       // Nova is starting, stopping or moving it.
  kFragile,    // It is off, and a start that fails destroys data.
  kOff         // It is off, and a start that fails destroys nothing.
};

struct InstanceState {
  std::string_view status;
  Domain domain;
  std::string_view risk = {};
};

constexpr auto kInstanceStates = std::to_array<InstanceState>({
    // Without a domain on the host, Nova's record is wrong, and a hard reboot would start a second
    // copy. Nova keeps these statuses when it finds no domain, and only clears the power state.
    {"ACTIVE", Domain::kMovable},
    {"PAUSED", Domain::kMovable},
    // Unrescue starts the domain here.
    {"RESCUE", Domain::kUnmovable},
    // Confirm and revert need this host's nova-compute, and the source's.
    {"VERIFY_RESIZE", Domain::kUnmovable},
    // Each of these stands for a task, which a refused start or the reboot would break.
    {"BUILD", Domain::kBusy},
    {"HARD_REBOOT", Domain::kBusy},
    {"MIGRATING", Domain::kBusy},
    {"PASSWORD", Domain::kBusy},
    {"REBOOT", Domain::kBusy},
    {"REBUILD", Domain::kBusy},
    {"RESIZE", Domain::kBusy},
    {"REVERT_RESIZE", Domain::kBusy},
    // When a resume fails, Nova undefines the domain, and libvirt deletes its saved memory.
    {"SUSPENDED", Domain::kFragile, "a resume during the patch would lose its memory"},
    // A restore clears the time of the deletion first. If the start then fails, Nova takes the
    // instance for overdue, and deletes it with its disks.
    {"SOFT_DELETED", Domain::kFragile, "a restore during the patch would delete it for good"},
    // A start fails, and can be repeated. A hard reboot, a rescue or a rebuild fails into ERROR,
    // which a later hard reboot or rebuild ends. A snapshot, a resize, a shelve or a deletion is a
    // task, which holds the reboot up until it has ended.
    {"SHUTOFF", Domain::kOff},
    // The same, without the start. Only the power state tells whether its domain runs.
    {"ERROR", Domain::kOff},
    // An unshelve fails, and can be repeated.
    {"SHELVED", Domain::kOff},
    // An unshelve goes to an enabled host.
    {"SHELVED_OFFLOADED", Domain::kOff},
    // A tenant can do nothing.
    {"DELETED", Domain::kOff},
});

// A migration stays open for good if its nova-compute is killed, so the instance has the last word.
enum class Stage {
  kOver,
  kUnderWay,    // Both hosts are needed while the instance has a task.
  kCopying,     // The same, and libvirt has a job for it.
  kRevertible,  // The source is needed until the tenant has decided, and Nova has acted on that.
  kReverted     // The source is needed while the instance is in REVERT_RESIZE.
};

struct MigrationState {
  std::string_view status;
  Stage stage;
};

constexpr auto kMigrationStates = std::to_array<MigrationState>({
    // A tenant can only delete the instance.
    {"accepted", Stage::kUnderWay},
    {"queued", Stage::kUnderWay},
    {"preparing", Stage::kUnderWay},
    {"running", Stage::kCopying},
    {"running (post-copy)", Stage::kCopying},
    {"pre-migrating", Stage::kUnderWay},
    {"migrating", Stage::kUnderWay},
    {"post-migrating", Stage::kUnderWay},
    // A resize or a cold migration. A revert destroys the domain at the destination, and only then
    // starts it at the source, whether or not that is disabled.
    {"finished", Stage::kRevertible},
    {"confirming", Stage::kRevertible},
    {"reverting", Stage::kRevertible},
    // The destination writes this before it tells the source to start the domain.
    {"reverted", Stage::kReverted},
    // Nothing that a tenant does brings the instance back to the source.
    {"completed", Stage::kOver},
    {"confirmed", Stage::kOver},
    {"done", Stage::kOver},
    {"cancelled", Stage::kOver},
    {"error", Stage::kOver},
    {"failed", Stage::kOver},
});

template <typename State, size_t kCount>
const State* find_state(const std::array<State, kCount>& states, std::string_view status) {
  auto found = std::ranges::find(states, status, &State::status);
  return found == states.end() ? nullptr : &*found;
}

bool has_domain(const NovaInstance& instance, Domain domain) {
  const InstanceState* state = find_state(kInstanceStates, instance.status);
  return state != nullptr && state->domain == domain;
}

bool has_stage(std::string_view status, Stage stage) {
  const MigrationState* state = find_state(kMigrationStates, status);
  return state != nullptr && state->stage == stage;
}

}  // namespace

NovaHold hold_of(const NovaInstance& instance) {
  std::string why = fmt::format("Nova still has {} there, as {}", instance.id, instance.status);
  const InstanceState* state = find_state(kInstanceStates, instance.status);
  if (state == nullptr) return {kLasting, why + ", which is not known to be safe"};
  if (state->domain == Domain::kBusy) return {kForNow, why};
  if (instance.has_task) return {kForNow, why + " with a task"};
  if (state->domain == Domain::kMovable) return {kForNow, why};
  if (state->domain == Domain::kUnmovable || instance.is_powered) return {kLasting, why};
  if (state->domain == Domain::kOff || instance.is_locked_by_admin) return {};
  return {kOnlyTheGrant, fmt::format("{}, and {}; `openstack server lock {}` prevents that", why,
                                     state->risk, instance.id)};
}

NovaHold hold_of(const NovaMigration& migration) {
  const NovaInstance& instance = migration.instance;
  const MigrationState* state = find_state(kMigrationStates, migration.status);
  if (state == nullptr) {
    return {kLasting,
            fmt::format("Nova has a migration of {} as \"{}\", which is not known to be safe",
                        instance.id, migration.status)};
  }
  if (state->stage == Stage::kOver) return {};
  const bool is_reverting = instance.status == "REVERT_RESIZE";
  if (state->stage == Stage::kReverted && !is_reverting) return {};
  if (state->stage == Stage::kRevertible && instance.status == "VERIFY_RESIZE" &&
      !migration.is_incoming) {
    return {kLasting, fmt::format("a revert would start {} there; confirm or revert its resize",
                                  instance.id)};
  }
  if (!instance.has_task) return {};
  return {kForNow, fmt::format("Nova is moving {} {} it", instance.id,
                               migration.is_incoming != is_reverting ? "to" : "from")};
}

bool can_move(const NovaInstance& instance) { return has_domain(instance, Domain::kMovable); }

bool is_off(const NovaInstance& instance) {
  return has_domain(instance, Domain::kOff) && !instance.is_powered;
}

bool is_resize_of_a_stopped_instance(const NovaMigration& migration) {
  const NovaInstance& instance = migration.instance;
  return has_stage(migration.status, Stage::kRevertible) && instance.status == "VERIFY_RESIZE" &&
         !instance.has_task && !instance.is_powered;
}

bool is_over(std::string_view migration_status) {
  return has_stage(migration_status, Stage::kOver);
}

bool is_copying(const NovaMigration& migration) {
  return has_stage(migration.status, Stage::kCopying);
}

}  // namespace pageferry::fleet
