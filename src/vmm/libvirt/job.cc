#include "vmm/libvirt/job.h"

#include <algorithm>

namespace pageferry::libvirt {

void Job::show(std::string_view status) {
  if (std::exchange(status_, status) != status) send_event("MIGRATION", {{"status", status}});
}

// libvirt reads no timestamp of a migration's events, but passes it on to `qemu-monitor-event`.
void Job::send_event(std::string_view name, Json data) {
  auto time = std::chrono::system_clock::now().time_since_epoch();
  Json timestamp = {{"seconds", time / 1s}, {"microseconds", time % 1s / 1us}};
  domain_.send_to_libvirt(
      to_line({{"event", name}, {"data", std::move(data)}, {"timestamp", std::move(timestamp)}}));
}

std::string Job::own_command(std::string_view name, Json arguments) {
  return to_line({{"execute", name}, {"arguments", std::move(arguments)}, {"id", kOwnId}});
}

// A libvirtd that restarts ends a domain if one of its commands fails, so not all that is unknown
// can be refused.
bool Job::needs_disks(std::string_view command) {
  auto is_any_of = [&](std::initializer_list<std::string_view> starts) {
    return std::ranges::any_of(starts, [&](auto start) { return command.starts_with(start); });
  };
  return is_any_of({"block", "x-block", "drive-", "snapshot-", "transaction", "nbd-server-add",
                    "change-backing-file"}) &&
         !is_any_of({"blockdev-del", "block-export-del", "block-job-", "block_set_io_throttle",
                     "block-set-write-threshold", "blockdev-set-active"});
}

void Job::end(bool yields) {
  over_ = true;
  yielded_ = yields;
  domain_.finish();
}

// Whoever can reset the agents' port can keep a key away. So the narrower file counts only for what
// nobody on the network has a say in.
Permission permission_for_domain(Domain& domain, bool calls_for_qemu) {
  const bool is_supported =
      !calls_for_qemu && !domain.has_shared_private_memory() && !domain.has_vhost_user();
  return {.is_given = domain.may_fall_back_in_the_clear() ||
                      (!is_supported && domain.may_send_unsupported_in_the_clear()),
          .file = is_supported ? kPermissionFile : kUnsupportedPermissionFile};
}

Permission permission_for(Domain& domain, const Preferences& preferences) {
  return permission_for_domain(domain, !preferences.check_flags() || preferences.is_parallel() ||
                                           !domain.check_definition());
}

void log_fallback(Domain& domain, std::string_view why) {
  domain.log(fmt::format("QEMU's own migration is used, because {}", why));
}

}  // namespace pageferry::libvirt
