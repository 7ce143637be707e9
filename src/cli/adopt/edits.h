#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

// The edits that adopting a host makes to an operator's files, as text in and text out. Each edit
// is marked by a comment, so the file itself says how to undo it. All other bytes stay as they are.
namespace pageferry::cli {

// Takes the marked edits out again, and keeps whatever the operator has changed since. A list of
// ours that they have added to is theirs, and loses only its mark.
std::string without_edits(std::string_view text);

// What matters to us in libvirt's qemu.conf.
struct QemuConf {
  std::string user = "libvirt-qemu";  // A name or a number.
  bool allows_userfaultfd = false;
  std::string migration_certificates = "/etc/pki/qemu";  // The directory that --tls uses.
};
Result<QemuConf> read_qemu_conf(std::string_view text);
// Adds /dev/userfaultfd to cgroup_device_acl, or to libvirt's defaults if that is not set.
Result<std::string> with_userfaultfd(std::string_view qemu_conf);

// These edit agent.toml. The first adds to local.vmm_users, and the second sets threads.cpus.
Result<std::string> with_vmm_user(std::string_view agent_toml, const std::string& user);
Result<std::string> with_cpus(std::string_view agent_toml, const std::string& cpus);

}  // namespace pageferry::cli
