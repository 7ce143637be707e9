#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <mutex>

#include "base/synchronized.h"
#include "vmm/qemu/hooks/errand.h"
#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/launch/teller.h"
#include "vmm/qemu/machine.h"
#include "vmm/qemu/run_control/run_fence.h"

// Joins libpageferry's callbacks to the QEMU that this process is.
namespace pageferry::qemu {

// What the adapter asks and tells the manager of a VM, on the library's threads.
class Manager {
 public:
  virtual ~Manager() = default;

  // Both are false if the manager has not ordered the migration, or has called it off.
  virtual bool may_start_log() = 0;
  virtual bool may_pause() = 0;
  // False while it may still end this QEMU, to which the VM is coming, as a move that has failed.
  virtual bool may_take() = 0;
  // The VM's state is where it outlives this QEMU.
  virtual void handle_saved() = 0;
  // The VM is this host's again, or at last, and QEMU's `cont` is no longer held back.
  virtual void handle_resumed() = 0;
  virtual void handle_progress(const pageferry_progress& progress) = 0;
};

// Like the machine, it lasts until QEMU exits.
struct Adapter {
  Machine machine;
  RunFence& fence;
  Manager* manager = nullptr;
  Teller* teller = nullptr;            // Only without a manager.
  std::atomic<bool> arriving = false;  // QEMU's main thread reads it at a shutdown.
  Synchronized<pageferry_vm*> vm;      // For QEMU's own threads. Null unless it is attached.
  std::mutex starting;  // A move may begin before the VM's first `cont` has returned.
  std::future<int> restoring;
  std::string description;
  Errand search_for_obstacles;
  std::string why_no_fence;
  std::string log_failure;  // Why the dirty log's latest call in this move failed, if it did.
};

// Takes a step once no other thread uses the machine, and its settings are as they should be.
Result<> with_machine(Adapter& adapter, const std::function<Result<>(Machine&)>& step);

// The verdict of a VM that nothing but its dirty log could hinder.
vmm::Verdict judge_log(DirtyLog& log);

// The machine has to be open, and nobody else may be using it. `ticket` is for a manager.
Result<pageferry_vm*> attach(Adapter& adapter, const std::string& name, bool incoming,
                             uint64_t ticket = 0);
void detach(Adapter& adapter);

}  // namespace pageferry::qemu
