#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "vmm/qemu/hooks/commands.h"

namespace pageferry::qemu {

class Gate;

// Stands ahead of `cont`, `stop` and `system_reset`, in QMP and in the human monitor. QEMU's `cont`
// takes the disks before it starts the VM, which is too soon for the gate's hook, and a `stop` of a
// VM that stands still calls no hook at all. There is one in a process, and it lasts until QEMU
// exits.
//
// A switchover has one rule: from its own `stop` until the VM is resumed, the guest stands still.
// Whatever would change that is put off, waits or is refused, and what can be none of these fails
// the move. Nothing starts the guest again before it has its disks.
class RunCommands {
 public:
  // An argument that makes a `cont` do nothing if another monitor has last said `stop`.
  static constexpr const char* kUnlessStopped = "x-pageferry-unless-stopped";
  // An argument that makes a `stop` the beginning of a save. It stops only a VM that runs, and then
  // counts as a `cont` that the gate has put off.
  static constexpr const char* kForSave = "x-pageferry-for-save";

  explicit RunCommands(Gate& gate) : gate_(gate) {}

  // For a VM without a manager, before QEMU starts. If it is `incoming`, the other commands are
  // held before any monitor is served.
  void guard_others(bool incoming);
  // Before QEMU starts. A `cont` that would start the VM fails as `admit` does, which has to wait
  // at the gate in its place.
  void ask_before_cont(std::function<Result<>()> admit) { admit_cont_ = std::move(admit); }
  // A `stop` with kForSave fails as `admit` does, and the VM then runs on. This needs a BigLock.
  void ask_before_stop_for_save(std::function<Result<>()> admit) { admit_save_ = std::move(admit); }
  // Before QEMU starts. It is called with the big lock, after each `device_add` or snapshot.
  void on_plug(std::function<void()> call) { on_plug_ = std::move(call); }
  // Call it on QEMU's main thread, before that serves a monitor.
  Result<> install();

  // While they are held, all commands that may disturb a switchover are refused. It needs a
  // BigLock.
  void hold_others(bool held);
  // Whoever sees the VM run from now on finds them released.
  void release_others_at_start() { releases_at_start_ = true; }
  // QEMU aborts at many of the same commands while it does not hold the disks. So after a resume
  // that has failed they are refused until the VM starts, or this is undone. It needs a BigLock.
  void hold_until_start(bool held);
  // QEMU does not hold the disks, or is about to let go of them. So `take` is called with the big
  // lock before the VM next starts. If it fails, so does a `cont`, and any other start waits. This
  // needs a BigLock.
  void take_disks_before_start(std::function<Result<>()> take) { take_disks_ = std::move(take); }
  // QEMU is starting the VM, and has yet to start its devices.
  void handle_start();

  // While this is set, a `stop` of a VM that stands still is refused, since the move would undo it.
  // Setting it needs a BigLock, and forgets earlier stops.
  void refuse_stops(bool refused);
  // QEMU remembers a `cont` that it got while it waited, and would run the VM as it has loaded it.
  // This needs a BigLock.
  void forget_cont() { *starts_after_load_ = 0; }

 private:
  Result<> wrap(const char* name, const char* human_name, QmpHandler*, HumanHandler*);
  // Whether QEMU's own handler is to run.
  bool admits_cont(bool unless_stopped, QemuError** error);
  bool admits_stop();
  bool begins_save_by_a_stop(QemuError** error);
  Result<> regain_disks();
  // Whether the command had it.
  bool take_argument(void* arguments, const char* name) const;
  // A device may write memory as it is reset, and a page that has arrived is not sent again.
  bool admits_reset() const { return !is_in("inmigrate"); }
  bool is_in(const char* state) const { return is_(parse_enum_(states_, state, -1, nullptr)); }

  Linker link_;
  void* qmp_commands_ = link_("qmp_commands");
  QmpCommand* (*find_command_)(void* commands, const char* name) = link_("qmp_find_command");
  QmpHandler* qmp_cont_ = link_("qmp_marshal_cont");
  QmpHandler* qmp_stop_ = link_("qmp_marshal_stop");
  QmpHandler* qmp_reset_ = link_("qmp_marshal_system_reset");
  HumanHandler* human_reset_ = link_("hmp_system_reset");
  HumanHandler* human_cont_ = link_("hmp_cont");
  HumanHandler* human_stop_ = link_("hmp_stop");
  void (*make_error_)(QemuError** error, const char* file, int line, const char* function,
                      const char* format, ...) = link_("error_setg_internal");
  int (*has_argument_)(void* arguments, const char* name) = link_("qdict_haskey");
  void (*drop_argument_)(void* arguments, const char* name) = link_("qdict_del");
  const void* states_ = link_("RunState_lookup");
  int (*parse_enum_)(const void* names, const char* name, int otherwise,
                     QemuError** error) = link_("qapi_enum_parse");
  bool (*is_)(int state) = link_("runstate_check");
  void (*cancel_migration_)(QemuError** error) = link_("qmp_migrate_cancel");
  int* starts_after_load_ = link_("autostart");

  Gate& gate_;
  std::function<Result<>()> admit_cont_;
  std::function<Result<>()> admit_save_;
  std::function<Result<>()> take_disks_;
  std::function<void()> on_plug_;
  std::optional<Commands> others_;
  std::optional<Commands> needing_disks_;
  bool is_incoming_ = false;
  std::atomic<bool> releases_at_start_ = false;
  std::atomic<bool> refuses_stops_ = false;
  bool was_stopped_ = false;  // Under QEMU's big lock.
};

}  // namespace pageferry::qemu
