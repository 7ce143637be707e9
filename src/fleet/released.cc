#include "fleet/released.h"

#include <string_view>

namespace pageferry::fleet {
namespace {

v1::Standstill standstill_in(std::string_view awaited) {
  if (awaited.starts_with("retry or abandon")) return v1::STANDSTILL_AWAITS_OPERATOR;
  bool is_disowned = awaited.ends_with("its agent has no record of this migration's VMM)") &&
                     !awaited.contains("only copy is here");
  return is_disowned ? v1::STANDSTILL_DISOWNED : v1::STANDSTILL_NONE;
}

v1::Rollout::Cause cause_in(std::string_view why) {
  if (why.ends_with("with your inventory, and resume it")) return v1::Rollout::CAUSE_UNLISTED_HOSTS;
  bool is_fate = why.ends_with(" LOST the VM") || why.ends_with(" may have lost the VM") ||
                 why.contains(" ARRIVED STOPPED ") || why.ends_with(" STILL PAUSED") ||
                 why.ends_with(" retry or abandon");
  return is_fate ? v1::Rollout::CAUSE_FATE : v1::Rollout::CAUSE_UNSPECIFIED;
}

}  // namespace

void fill_in_standstill(v1::Migration& migration) {
  if (!migration.has_standstill()) migration.set_standstill(standstill_in(migration.waiting_for()));
}

void fill_in_cause(v1::Intent& intent) {
  if (intent.cause_kept_in() == intent.version() || !intent.has_rollout()) return;
  intent.mutable_rollout()->set_cause(cause_in(intent.rollout().paused_because()));
}

}  // namespace pageferry::fleet
