#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "agent/config/config.h"
#include "base/synchronized.h"
#include "pageferry/v1/fleet.pb.h"
#include "vmm/presence.h"

namespace pageferry {

// Tells whether this host has a VMM that is not attached. Any thread may use it.
//
// Each VMM holds a lock (vmm/presence.h), but any user can take one like it, and the kernel does
// not say whose it is. So a lock is passed over if /proc shows every process, and none that could
// be a VMM. The agent may not look at another user's descriptors, so it goes by what all can read.
//
// A process that is older than this object may have attached unseen, and given up its rights since.
// So construct it only once VMMs can connect.
class Census {
 public:
  explicit Census(const Config& config);

  // Those that earlier agents have served to VMMs. Call it before the first check.
  void set_former_sockets(std::vector<std::string> paths) {
    former_sockets_.store(std::move(paths));
  }
  std::optional<std::vector<std::string>> former_sockets() const { return former_sockets_.load(); }

  // Succeeds only if no VMM lives but those of `vms`. It may have to read much of /proc.
  Result<> check_all_among(std::span<const v1::Vm> vms);
  // The same, but it passes no process over for its age. That may be a VMM that calls a socket
  // which nobody serves.
  Result<> check_before_a_reboot(std::span<const v1::Vm> vms);

 private:
  using Attached = std::span<const v1::Vm* const>;
  using IsSought = std::function<bool(vmm::ShownLock)>;

  // A process that was `born_by` then, in ticks since the boot, may be a VMM whoever its user is.
  Result<> check(std::span<const v1::Vm> vms, uint64_t born_by);
  void note(Attached attached);
  Result<> check_other_sockets(Attached attached, uint64_t born_by, bool is_empty);
  Result<> check_is_a_strangers(const Error& lock, Attached attached, uint64_t born_by,
                                const IsSought& is_sought);
  // The first process that could be a VMM beside those that are attached, or 0.
  Result<pid_t> find_suspect(Attached attached, const v1::AdmittedVmms& admitted, uint64_t born_by,
                             const IsSought& is_sought);

  const Config& config_;
  const std::filesystem::path notes_file_;
  const uint64_t began_;  // In ticks since the boot.
  Synchronized<std::optional<std::vector<std::string>>> former_sockets_;
  Synchronized<v1::AdmittedVmms> admitted_;
  std::atomic<pid_t> last_suspect_ = 0;
};

}  // namespace pageferry
