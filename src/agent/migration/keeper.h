#pragma once

#include <filesystem>
#include <thread>

#include "agent/host/vmms/vm_registry.h"
#include "agent/migration/ledger_file.h"

namespace pageferry {

// A paused VM lives on after its VMM has died, in memory that only the agent then holds. So each
// source has a second process hold that memory and the ledger, which has the VM's state. If both
// the VMM and the agent go, this keeper brings them to the next agent. It holds the VMM's presence
// too, so its host never counts as empty.
//
// The ledger names the one keeper that counts. Any other leaves as soon as its agent has gone, and
// so does that one once the ledger is spent. Any thread may use this.
class Keeper {
 public:
  // The name under which the agent's own program is a keeper. Its argument is the VMMs' socket.
  static constexpr char kName[] = "pf-keeper";
  static int main(const std::filesystem::path& socket);

  // Starts one, and another whenever that fails or dies. `file` outlives this.
  Keeper(std::filesystem::path socket, const LedgerFile& file, Vm vm);
  // Leaves the process as it is.
  ~Keeper() = default;

  // The VM may be paused from now on, so the keeper counts.
  void arm();
  bool has_process();
  // Starts no other process, which would take the place of a later keeper's.
  void retire() { watching_ = {}; }
  // Ends the process, and with it its hold on the VM.
  void dismiss();

 private:
  struct Process {
    uint64_t id = 0;
    Fd handle;  // A pidfd.
    Fd line;    // It sees this close when the agent goes.
  };

  Result<Process> start() const;
  void try_to_start();
  void watch(const std::stop_token& stop);

  const std::filesystem::path socket_;
  const LedgerFile& file_;
  const Vm vm_;

  CheckedMutex mutex_;
  Process process_ PF_GUARDED_BY(mutex_);  // Only watch() changes it.
  bool is_armed_ PF_GUARDED_BY(mutex_) = false;
  Fd presence_ PF_GUARDED_BY(mutex_);  // The VM counts as held between two processes too.
  bool has_warned_ = false;
  EventFd bell_;
  std::jthread watching_;
};

}  // namespace pageferry
