#pragma once

#include <string>
#include <vector>

#include "vmm/qemu/hooks/monitor.h"

namespace pageferry::qemu {

// One of QEMU's memory backends.
struct Backend {
  std::string id;
  uint64_t bytes = 0;

  auto operator<=>(const Backend&) const = default;
};

// Where QEMU keeps the devices of `-device` and `device_add`.
inline constexpr const char* kDevicePaths[] = {"/machine/peripheral", "/machine/peripheral-anon"};

// One of QEMU's objects.
struct Child {
  std::string id;
  std::string type;
};

Result<std::vector<Child>> children_of(Monitor& monitor, std::string_view path);

struct Version {
  int major = 0;
  int minor = 0;

  auto operator<=>(const Version&) const = default;
  std::string name() const { return fmt::format("{}.{}", major, minor); }
};

Result<Version> version_of(Monitor& monitor);

// Refuses a machine on whose disks a job is working.
Result<> check_no_jobs(Monitor& monitor, bool managed);

// Refuses a machine of which QEMU says that it cannot be migrated.
Result<> check_no_blockers(Monitor& monitor);

// Refuses a machine at whose save QEMU may abort. It may run, and its user may mend it.
Result<> check_can_be_saved(Monitor& monitor);

// Refuses a manager's machine that QEMU's own migration might harm, too.
Result<> check_any_mover_is_safe(Monitor& monitor);

// Whether another process serves a card or a disk, and so maps guest memory.
Result<bool> has_vhost_user(Monitor& monitor);

// Asks QEMU what it has built, and refuses a machine that cannot be moved safely. Returns the
// backends sorted by id, so that the order of two hosts' command lines does not matter. A balloon
// is allowed only under a manager, which holds off discards during a move. So is vhost-user.
Result<std::vector<Backend>> inspect(Monitor& monitor, bool managed);
// The same, but it refuses only private memory.
Result<std::vector<Backend>> list_backends(Monitor& monitor, bool managed);

}  // namespace pageferry::qemu
