#include "vmm/qemu/commands.h"

#include <link.h>

#include <algorithm>
#include <span>

namespace pageferry::qemu {
namespace {

void refuse(void* monitor, const void* /*arguments*/) {
  exported<int(void*, const char*, ...)>("monitor_printf")(monitor, "Error: %s\n", kRefusal);
}

// The words of an exported array. There are none if its size cannot be told.
std::span<void*> words_of(void** array) {
  Dl_info place{};
  void* symbol = nullptr;
  if (::dladdr1(static_cast<void*>(array), &place, &symbol, RTLD_DL_SYMENT) == 0) return {};
  return {array, symbol != nullptr ? static_cast<ElfW(Sym)*>(symbol)->st_size / sizeof(void*) : 0};
}

}  // namespace

Commands Commands::that_copy() {
  return {{"migrate", "snapshot-save", "snapshot-load", "xen-save-devices-state",
           "xen-load-devices-state"},
          {"hmp_migrate", "hmp_savevm", "hmp_loadvm"}};
}

Commands Commands::that_set_capabilities() {
  return {{"migrate-set-capabilities"}, {"hmp_migrate_set_capability"}};
}

// The human monitor has no way to disable a command. Its handlers are found by their addresses, so
// the layout of its table does not matter.
Result<> Commands::find() {
  link_("monitor_printf");
  PF_TRY(link_.check());
  std::span table = words_of(hmp_table_);
  for (const char* name : hmp_names_) {
    void* handler = exported(name);
    auto slot = std::ranges::find(table, handler);
    if (handler == nullptr || slot == table.end()) {
      return fail(Error::Kind::kRefused, "this QEMU's human monitor does not have {}", name);
    }
    hmp_handlers_.push_back({&*slot, handler});
  }
  return {};
}

void Commands::set_enabled(bool enabled) {
  for (const char* name : qmp_names_) {
    if (enabled) {
      enable_(qmp_commands_, name);
    } else {
      disable_(qmp_commands_, name, kRefusal);
    }
  }
  for (const Handler& handler : hmp_handlers_) {
    *handler.slot = enabled ? handler.original : reinterpret_cast<void*>(refuse);
  }
}

}  // namespace pageferry::qemu
