#pragma once

#include <vector>

#include "vmm/qemu/exports.h"

namespace pageferry::qemu {

inline constexpr const char* kRefusal =
    "pageferry is moving this VM; try again when the move has ended";

// Some commands of QMP and of the human monitor. Its methods need a BigLock.
class Commands {
 public:
  // Those that migrate a VM, or save or load a snapshot.
  static Commands that_copy();
  static Commands that_set_capabilities();

  Result<> find();

  // While they are disabled, every monitor answers them with kRefusal.
  void set_enabled(bool enabled);

 private:
  struct Handler {
    void** slot;  // In the human monitor's table.
    void* original;
  };

  using Names = std::vector<const char*>;

  Commands(Names qmp_names, Names hmp_names)
      : qmp_names_(std::move(qmp_names)), hmp_names_(std::move(hmp_names)) {}

  const Names qmp_names_;  // QEMU passes over one that it does not have.
  const Names hmp_names_;  // Of their handlers.
  Linker link_;
  void* qmp_commands_ = link_("qmp_commands");
  void (*enable_)(void* commands, const char* name) = link_("qmp_enable_command");
  void (*disable_)(void* commands, const char* name,
                   const char* reason) = link_("qmp_disable_command");
  void** hmp_table_ = link_("hmp_cmds");

  std::vector<Handler> hmp_handlers_;
};

}  // namespace pageferry::qemu
