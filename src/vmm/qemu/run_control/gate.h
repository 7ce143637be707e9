#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <string_view>

#include "base/mutex.h"
#include "vmm/qemu/run_control/run_commands.h"

namespace pageferry::qemu {

// Keeps QEMU from starting or resetting a VM that is not this host's, whoever tells it to.
//
// QEMU calls pass() before it does either, with its big lock held. While the gate is shut that call
// waits, and so the command takes effect only if the VM becomes ours. Any thread may use it.
class Gate {
 public:
  // Hooks into the QEMU that this process is. Call it before main(), to come before QEMU's devices.
  Result<> install();
  // Once QEMU has built its machine, this says whether commands() stands ahead of QEMU's.
  Result<> has_commands() const { return has_commands_; }
  RunCommands& commands() { return commands_; }

  // A VM that boots here may not run until it is attached. While the adapter looks at the machine,
  // for which it needs QEMU's main thread, a `cont` is put off. While it calls the agent, a start
  // waits as at a shut gate. admit_boot() ends both, and returns whether a `cont` was put off.
  void expect_boot();
  void expect_verdict();
  bool admit_boot();

  // QEMU is about to write or read the device state. It cannot finish that while pass() waits, so
  // the gate is not shut yet. At the source a `cont` is put off, and any other start or a reset
  // spoils the state, so that shut() fails. At the destination those end the process, and the VM
  // stays at the source.
  void expect_save() { enter(State::kSaving); }
  void expect_load() { enter(State::kLoading); }
  bool is_saving();
  bool is_loading();
  Result<> shut();
  void open() { enter(State::kOpen); }
  // The VM has moved. Whoever waits or comes later ends the process.
  void close_for_good() { enter(State::kMoved); }

  // Notes a `cont`, if this is a time at which one is put off.
  bool puts_off_cont();
  // The same for a start by no command, such as a debugger's, which QEMU has already begun.
  bool puts_off_start();
  // Whether one has been noted since the last call.
  bool take_put_off_cont();

  // That is called whenever a start or a reset has passed, after which a saved state is stale.
  void on_start(std::function<void()> call) {
    ScopedLock lock(mutex_);
    on_start_ = std::move(call);
  }

  // How many resets have got past all devices that QEMU started with.
  uint64_t resets() const { return resets_; }

  // `what` is "start" or "reset".
  void pass(std::string_view what);
  // The same for a command that may yet fail, and otherwise passes once more.
  void await(std::string_view what);

 private:
  enum class State { kOpen, kSaving, kSpoiled, kLoading, kShut, kMoved };
  enum class Boot { kAdmitted, kInspected, kAwaitsVerdict };

  void enter(State state);
  bool saves() const PF_REQUIRES(mutex_) {
    return state_ == State::kSaving || state_ == State::kSpoiled;
  }

  Notifier machine_built_;
  RunCommands commands_{*this};
  Result<> has_commands_;
  std::atomic<uint64_t> resets_ = 0;
  CheckedMutex mutex_;
  std::function<void()> on_start_ PF_GUARDED_BY(mutex_);
  std::condition_variable changed_;
  State state_ PF_GUARDED_BY(mutex_) = State::kOpen;
  Boot boot_ PF_GUARDED_BY(mutex_) = Boot::kAdmitted;
  bool has_put_off_cont_ PF_GUARDED_BY(mutex_) = false;
};

}  // namespace pageferry::qemu
