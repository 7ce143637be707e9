#pragma once

#include <vector>

#include "vmm/qemu/hooks/exports.h"

namespace pageferry::qemu {

inline constexpr const char* kRefusal =
    "pageferry is moving this VM; try again when the move has ended";
inline constexpr const char* kLeftStopped =
    "a move has left this VM stopped, and it may not hold its disks; give it `cont` first";

using QmpHandler = void(void* arguments, void* answer, QemuError** error);
using HumanHandler = void(void* monitor, const void* arguments);

// The start of QEMU's QmpCommand.
struct QmpCommand {
  const char* name;
  QmpHandler* handler;
};

// Where the human monitor's table has the handler of this name. This needs the big lock.
Result<void**> find_human_handler(const char* name);
// A handler for that table, which answers with kRefusal.
void refuse_human(void* monitor, const void* arguments);

// From now on, notes each command that resizes a disk, or puts other files behind one. Call
// it once, with a BigLock.
Result<> watch_for_swaps();
bool has_seen_a_swap();
bool has_seen_a_resize();
// The same for the commands that migrate or save a VM, or ask what would block that.
Result<> call_before_copies(void (*call)());
// The same once `device_add` or a disk's snapshot has returned, whether or not it has failed.
Result<> call_after_plugs(void (*call)());
struct ImageCommand {
  bool reaches_raw_disks = false;  // The others write only an image's tables.
  bool is_meant_to_write = false;  // The others may close an image, or have others read it.
  bool closes_a_node = false;
};
// The commands that write or close an image fail from now on if `admit` does. `done` follows each,
// in either case. Both may be called in a coroutine.
void ask_before_writes(Result<> (*admit)(ImageCommand), void (*done)());

// Some commands of QMP and of the human monitor. Its methods need a BigLock.
class Commands {
 public:
  // Those that migrate a VM, or save or load a snapshot.
  static Commands that_copy();
  static Commands that_set_capabilities();
  // Those that could give the guest a device or a block driver that reaches its memory. A manager
  // needs some of them for its migration, and keeps its users' away from the disks by itself.
  static Commands that_plug(bool managed);
  // All but those that are known to leave the disks, the devices and guest memory alone.
  static Commands that_may_disturb_a_switchover();

  Result<> find();

  // Every monitor answers a command with kRefusal while any set that has it is disabled. Either
  // call may be repeated.
  void set_enabled(bool enabled);
  // Has this set answer with kLeftStopped instead. The set that was disabled last has the word.
  void speak_of_a_stopped_vm();

 private:
  using Names = std::vector<const char*>;
  enum class Meaning { kThese, kAllOthers };

  Commands(Names qmp_names, Names hmp_names, Meaning meaning = Meaning::kThese)
      : qmp_names_(std::move(qmp_names)), hmp_names_(std::move(hmp_names)), meaning_(meaning) {}

  Result<> find_all_others();

  const Names qmp_names_;  // QEMU passes over one that it does not have.
  const Names hmp_names_;  // Of their handlers, or for kAllOthers of the commands.
  const Meaning meaning_;
  Linker link_;
  void* qmp_commands_ = link_("qmp_commands");
  void (*enable_)(void* commands, const char* name) = link_("qmp_enable_command");
  void (*disable_)(void* commands, const char* name,
                   const char* reason) = link_("qmp_disable_command");
  void (*for_each_)(void* commands, void (*)(const QmpCommand*, void* context),
                    void* context) = link_("qmp_for_each_command");

  Names found_;
  std::vector<void**> slots_;  // In the human monitor's table.
  const char* refusal_ = kRefusal;
  HumanHandler* refuse_human_ = refuse_human;
  bool is_enabled_ = true;
};

}  // namespace pageferry::qemu
