#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "agent/host/resources/processes.h"
#include "base/result.h"
#include "base/units.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// Finds the VMs that are neither libvirt's nor use the library, since a reboot would end them too.
//
// The agent may not look at another user's descriptors, so it goes by the names of threads: the one
// that KVM starts for each VM, and those of well-known VMMs.
class ForeignVms {
 public:
  using CheckSight = Result<> (*)(const std::filesystem::path& root);

  // Unless `root` is "/", only a process whose working directory is below it is of this host.
  explicit ForeignVms(std::filesystem::path root, std::filesystem::path proc = "/proc",
                      CheckSight check_sight = check_sees_every_process)
      : root_(std::move(root)), proc_(std::move(proc)), check_sight_(check_sight) {}

  // Some of those whose processes are not among `known`, as VMs with an obstacle and no memory. If
  // it cannot look, there is one that says so. An empty answer may be seconds old, unless it
  // could have the host pass for drained.
  std::vector<v1::Vm> list(std::span<const v1::Vm> known, bool is_closed);

 private:
  Result<std::vector<pid_t>> search(std::span<const v1::Vm> known) const;
  Result<pid_t> vmm_shown_by(pid_t process) const;
  bool is_of_this_host(pid_t process) const;
  bool has_library(pid_t vmm) const;

  const std::filesystem::path root_;
  const std::filesystem::path proc_;
  const CheckSight check_sight_;
  Instant next_search_;
};

}  // namespace pageferry
