#pragma once

#include <functional>

#include "vmm/qemu/run_control/gate.h"

namespace pageferry::qemu {

// Lets a migration of QEMU's own, as for `virsh save`, go ahead only if `admit` agrees. That is
// asked with the big lock at QMP's `migrate`, and again once the guest stands still for the
// stream's end. There is one in a process, and it lasts until QEMU exits.
class StreamCheck {
 public:
  StreamCheck(Gate& gate, std::function<Result<>(bool is_at_end)> admit)
      : gate_(gate), admit_(std::move(admit)) {}

  // Call it on QEMU's main thread, before that serves a monitor.
  void install();

 private:
  static void migrate(void* arguments, void* answer, QemuError** error);
  static int handle_step(Notifier* notifier, void* step);

  Linker link_;
  void* commands_ = link_("qmp_commands");
  QmpCommand* (*find_command_)(void* commands, const char* name) = link_("qmp_find_command");
  bool (*flag_)(void* arguments, const char* name, bool otherwise) = link_("qdict_get_try_bool");
  void (*on_migration_step_)(Notifier*) = link_("precopy_add_notifier");
  void (*cancel_migration_)(QemuError** error) = link_("qmp_migrate_cancel");
  void (*make_error_)(QemuError** error, const char* file, int line, const char* function,
                      const char* format, ...) = link_("error_setg_internal");

  Gate& gate_;
  const std::function<Result<>(bool is_at_end)> admit_;
  QmpHandler* qmp_migrate_ = nullptr;
  Notifier notifier_{.notify = handle_step};
};

}  // namespace pageferry::qemu
