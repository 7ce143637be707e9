#include "fleet/released.h"

#include <string_view>

namespace pageferry::fleet {
namespace {

v1::Rollout::Cause cause_in(std::string_view why) {
  if (why.ends_with("with your inventory, and resume it")) return v1::Rollout::CAUSE_UNLISTED_HOSTS;
  bool is_fate = why.ends_with(" LOST the VM") || why.ends_with(" may have lost the VM") ||
                 why.contains(" ARRIVED STOPPED ") || why.ends_with(" STILL PAUSED") ||
                 why.ends_with(" retry or abandon");
  return is_fate ? v1::Rollout::CAUSE_FATE : v1::Rollout::CAUSE_UNSPECIFIED;
}

}  // namespace

void fill_in_cause(v1::Intent& intent) {
  if (intent.cause_kept_in() == intent.version() || !intent.has_rollout()) return;
  intent.mutable_rollout()->set_cause(cause_in(intent.rollout().paused_because()));
}

}  // namespace pageferry::fleet
