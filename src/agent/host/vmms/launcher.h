#pragma once

#include <filesystem>
#include <future>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "base/vm_spec.h"
#include "os/process.h"

namespace pageferry {

// A launcher that was started. Dropping this leaves the process alone; it is reaped all the same.
class Child {
 public:
  explicit Child(std::shared_future<std::optional<Error>> end) : end_(std::move(end)) {}

  // What went wrong, if it has exited with an error or was killed. An exit with status 0 is no
  // failure, because a launcher may leave the VMM to a daemon. It never blocks.
  std::optional<Error> failure() const;
  bool has_succeeded() const;

 private:
  std::shared_future<std::optional<Error>> end_;
};

// The systemd unit of a process, or "". It is read from its cgroup, which only root can change. A
// unit of a user's own manager counts as "user@UID.service".
Result<std::string> unit_of(pid_t process);

// Starts the VMMs of arriving VMs, and knows them again, also after the agent has restarted. For
// that it keeps an empty file for each process that it started, in a folder beside the socket.
// Any thread may use it.
class Launcher {
 public:
  Launcher(std::vector<std::string> command, std::filesystem::path vmm_socket)
      : command_(std::move(command)), vmm_socket_(std::move(vmm_socket)) {}

  // Starts the command as start_command() does. PAGEFERRY_VM, PAGEFERRY_SOURCE,
  // PAGEFERRY_VMM_SOCKET and PAGEFERRY_REGIONS ("bytes:page_bytes,...") are added to its
  // environment. The command runs only once its process has been recorded.
  Result<Child> launch(std::string_view vm, std::string_view source,
                       std::span<const RegionShape> regions);

  // Whether the process was started for this VM, or descends from one that was and still lives. A
  // yes holds for as long as the process does.
  Result<bool> has_started(pid_t process, std::string_view vm) const;
  bool has_process_for(std::string_view vm) const;
  // False if no agent of this socket has ever started one.
  bool has_started_any() const;

  // A launch that has yet to bring its VMM. These notes outlive the agent too.
  struct Pending {
    AttemptId attempt;
    std::string vm;
    std::string source;
    Instant until = kNever;  // Set once its migration has ended.
  };
  void note_pending(const Pending& launch) const;
  void forget_pending(AttemptId attempt) const;
  std::vector<Pending> pending() const;

 private:
  std::filesystem::path record_of(std::string_view vm, pid_t process, const Birth& birth) const;
  Result<std::filesystem::path> record(std::string_view vm, pid_t process,
                                       const Birth& birth) const;
  // Returns the VMs of the living.
  std::vector<std::string> forget_the_dead() const;
  std::filesystem::path folder() const { return vmm_socket_.native() + ".launched"; }

  const std::vector<std::string> command_;
  const std::filesystem::path vmm_socket_;
  // Held from a start until it is recorded, since the VMM may attach sooner.
  mutable std::mutex starting_;
};

}  // namespace pageferry
