#include "agent/door.h"

#include <fnmatch.h>
#include <algorithm>

#include "os/reboot_notice.h"
#include "os/wait.h"

namespace pageferry {

Door::Door(const Config& config) : config_(config) {
  // The host may hold a grant to reboot. A disk that shows none may be old or have been emptied.
  state_.store(config.fleet.planners.empty() ? State::kOpen : State::kAwaitingPlanner);
}

bool Door::takes_vms_from(const std::string& peer) const {
  return std::ranges::any_of(config_.migration.sources, [&](const std::string& pattern) {
    return ::fnmatch(pattern.c_str(), peer.c_str(), FNM_CASEFOLD) == 0;
  });
}

Result<> Door::check_open_to(const std::string& peer, const wire::Hello& hello, State door) const {
  if (!takes_vms_from(peer)) {
    return fail(Error::Kind::kRefused,
                "that host takes no VMs from {}; add it to migration.sources there", peer);
  }
  // Nova sends nothing to a host that is cordoned, except what it had aimed there before. A grant
  // is posted for as long as it lasts, whatever becomes of the agent and its disk.
  bool is_a_domain = hello.ticket != Ticket{} || hello.purpose == wire::Purpose::kMoveKey;
  if (is_a_domain && config_.libvirt.manager == "nova") return check_no_reboot_is_due();
  return check_open(door);
}

Result<> Door::check_open(State door) const {
  if (door == State::kClosed) {
    return fail(Error::Kind::kRefused,
                "that host is cordoned or being drained; uncordon it, or name another");
  }
  PF_TRY(check_no_reboot_is_due());
  if (door == State::kAwaitingPlanner || now() > open_until_.load()) {
    return fail("that host has yet to hear from its planner whether it may take VMs");
  }
  return {};
}

Result<> Door::check_no_reboot_is_due() const {
  if (!check_stays_up()) {
    return fail(Error::Kind::kRefused, "that host is shutting down; name another");
  }
  // It may have been taken out of its fleet since.
  if (!reboot_notice::read(config_.local.vmm_socket).is_absent()) {
    return fail(Error::Kind::kRefused, "that host has been granted a reboot; name another");
  }
  return {};
}

Result<> Door::check_stays_up() const {
  if (!reboot_notice::is_shutting_down(config_.local.vmm_socket)) return {};
  return fail(Error::Kind::kRefused,
              "this host is shutting down, and might not see a move to its end");
}

}  // namespace pageferry
