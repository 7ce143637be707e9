#pragma once

#include <optional>
#include <span>
#include <string>
#include <variant>

#include "base/result.h"
#include "core/handover/ledger.h"

// How a host decides which migration a connection or a VMM belongs to. There are two witnesses. A
// ledger is the truth, but comes only with its VMM. The host's disk may be old or lost: an ending
// that is on it is true, and nothing else on it is believed.
namespace pageferry {

// What the disk says of a migration.
struct Past {
  Role role = Role::kSource;
  AttemptId attempt;
  std::string peer;
  std::optional<Stage> ending;
  bool has_run = false;  // The VM may have, at this destination. No other attempt counts then.
  // The attempt that the source had left when this one began, or zero for a first. It is empty if
  // that is not known, or the source has said that it begins no other.
  std::optional<AttemptId> followed;
};

// The connection belongs to this one of the migrations that are under way.
struct JoinMigration {
  size_t index = 0;
};
// It begins a new migration, if the host takes VMs from that peer and has room.
struct BeginMigration {};
// It is told the ending that is on the disk.
struct TellEnding {};
struct AnswerDryRun {};
using Route = std::variant<wire::Reject, JoinMigration, BeginMigration, TellEnding, AnswerDryRun>;

// Says what to do with a connection from `peer`, as its certificate names it. `past` is of the
// hello's id. It has to be read after `under_way`, so that a migration that ends meanwhile is in at
// least one of the two.
Route route_hello(const wire::Hello& hello, std::string_view peer,
                  std::span<const Record> under_way, const std::optional<Past>& past);

// A VMM has attached with a ledger that holds `record`, and `past` is of its id. Fails if the VMM
// has to be turned away. Otherwise the migration carries on from the ledger, once that has been
// given the ending that is returned, if any.
Result<std::optional<Stage>> reattach(const Record& record, std::span<const Record> under_way,
                                      const std::optional<Past>& past);

// A restarted agent that has lost its disk may begin anew a migration whose VMM has yet to attach.
// When that VMM comes, as it does before `reattached_by`, there are two migrations for one VM. The
// one that has no VMM then stops without a record, and the source connects to the other.
constexpr bool makes_way_for_twin(bool vm_is_arriving, Instant reattached_by, Instant now) {
  return vm_is_arriving && now < reattached_by;
}

// Whether `news` of a migration may replace what the disk has of it.
bool may_overwrite(const std::optional<Past>& past, const Past& news);

}  // namespace pageferry
