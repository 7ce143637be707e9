#pragma once

#include <vector>

#include "vmm/qemu/exports.h"

namespace pageferry::qemu {

inline constexpr const char* kRefusal =
    "pageferry is moving this VM; try again when the move has ended";

// The commands of QMP and of the human monitor that migrate a VM, or save or load a snapshot. Its
// methods need a BigLock.
class CopyCommands {
 public:
  Result<> find();

  // While they are disabled, every monitor answers them with kRefusal.
  void set_enabled(bool enabled);

 private:
  struct Handler {
    void** slot;  // In the human monitor's table.
    void* original;
  };

  Linker link_;
  void* qmp_commands_ = link_("qmp_commands");
  void (*enable_)(void* commands, const char* name) = link_("qmp_enable_command");
  void (*disable_)(void* commands, const char* name,
                   const char* reason) = link_("qmp_disable_command");
  void** hmp_table_ = link_("hmp_cmds");

  std::vector<Handler> hmp_handlers_;
};

}  // namespace pageferry::qemu
