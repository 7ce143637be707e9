#include "vmm/qemu/commands.h"

#include <link.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <span>
#include <utility>

namespace pageferry::qemu {
namespace {

// The words of an exported array. There are none if its size cannot be told.
std::span<void*> words_of(void** array) {
  Dl_info place{};
  void* symbol = nullptr;
  if (::dladdr1(static_cast<void*>(array), &place, &symbol, RTLD_DL_SYMENT) == 0) return {};
  return {array, symbol != nullptr ? static_cast<ElfW(Sym)*>(symbol)->st_size / sizeof(void*) : 0};
}

std::atomic<bool> was_swapped = false;
const char* (*text_argument)(const void* arguments, const char* name) = nullptr;

// Of the commands that are watched, only `qom-set` names a property.
void note_swap(const void* arguments) {
  const char* property = arguments != nullptr ? text_argument(arguments, "property") : nullptr;
  if (property == nullptr || std::string_view(property).starts_with("drive")) was_swapped = true;
}

// QEMU gives a handler no context, so each needs a function of its own, which `kKey` tells apart.
template <int kKey>
void watch(QmpCommand* command) {
  static QmpHandler* original = nullptr;
  if (command == nullptr) return;
  original = std::exchange(command->handler, [](void* arguments, void* answer, QemuError** error) {
    note_swap(arguments);
    original(arguments, answer, error);
  });
}

template <int kKey>
void watch(void** slot) {
  static HumanHandler* original = nullptr;
  HumanHandler* watcher = [](void* monitor, const void* arguments) {
    note_swap(arguments);
    original(monitor, arguments);
  };
  original =
      reinterpret_cast<HumanHandler*>(std::exchange(*slot, reinterpret_cast<void*>(watcher)));
}

}  // namespace

// RunCommands has checked the layout of a QmpCommand.
Result<> watch_for_swaps() {
  Linker link;
  void* commands = link("qmp_commands");
  QmpCommand* (*find)(void* commands, const char* name) = link("qmp_find_command");
  text_argument = link("qdict_get_try_str");
  PF_TRY(link.check());
  watch<0>(find(commands, "blockdev-change-medium"));
  watch<1>(find(commands, "blockdev-insert-medium"));
  watch<2>(find(commands, "blockdev-reopen"));
  watch<3>(find(commands, "x-blockdev-change"));
  watch<4>(find(commands, "qom-set"));
  watch<5>(PF_TRY(find_human_handler("hmp_change")));
  watch<6>(PF_TRY(find_human_handler("hmp_qom_set")));
  return {};
}

bool has_seen_a_swap() { return was_swapped; }

// The human monitor has no way to disable a command. Its handlers are found by their addresses, so
// the layout of its table does not matter.
Result<void**> find_human_handler(const char* name) {
  // A handler that has been replaced could not be found again.
  static auto& found = *new std::map<std::string, void**>;
  if (auto known = found.find(name); known != found.end()) return known->second;
  Linker link;
  link("monitor_printf");
  void** start = link("hmp_cmds");
  PF_TRY(link.check());
  std::span table = words_of(start);
  void* handler = exported(name);
  auto slot = std::ranges::find(table, handler);
  if (handler != nullptr && slot != table.end()) return found[name] = &*slot;
  return fail(Error::Kind::kRefused, "this QEMU's human monitor does not have {}", name);
}

void refuse_human(void* monitor, const void* /*arguments*/) {
  exported<int(void*, const char*, ...)>("monitor_printf")(monitor, "Error: %s\n", kRefusal);
}

Commands Commands::that_copy() {
  return {{"migrate", "snapshot-save", "snapshot-load", "xen-save-devices-state",
           "xen-load-devices-state"},
          {"hmp_migrate", "hmp_savevm", "hmp_loadvm"}};
}

Commands Commands::that_set_capabilities() {
  return {{"migrate-set-capabilities"}, {"hmp_migrate_set_capability"}};
}

Commands Commands::that_plug(bool managed) {
  if (managed) return {{"device_add", "netdev_add"}, {"hmp_device_add", "hmp_netdev_add"}};
  return {{"blockdev-change-medium", "blockdev-insert-medium", "blockdev-mirror", "blockdev-reopen",
           "blockdev-snapshot", "blockdev-snapshot-sync", "device_add", "drive-mirror",
           "netdev_add", "object-add", "transaction", "x-blockdev-change"},
          {"hmp_change", "hmp_device_add", "hmp_drive_mirror", "hmp_netdev_add", "hmp_object_add",
           "hmp_snapshot_blkdev"}};
}

Commands Commands::that_disturb_a_switchover() {
  return {{"block-commit", "block-export-add", "block-stream", "block_resize", "blockdev-add",
           "blockdev-backup", "blockdev-remove-medium", "blockdev-set-active",
           "blockdev-snapshot-delete-internal-sync", "blockdev-snapshot-internal-sync",
           "snapshot-delete", "change-backing-file", "device_del", "drive-backup",
           "dump-guest-memory", "eject", "nbd-server-add", "netdev_del", "x-blockdev-amend"},
          {"hmp_block_resize", "hmp_block_stream", "hmp_commit", "hmp_device_del", "hmp_drive_add",
           "hmp_drive_backup", "hmp_drive_del", "hmp_dump_guest_memory", "hmp_eject",
           "hmp_nbd_server_add", "hmp_nbd_server_start", "hmp_netdev_del", "hmp_delvm",
           "hmp_snapshot_blkdev_internal", "hmp_snapshot_delete_blkdev_internal"}};
}

Result<> Commands::find() {
  PF_TRY(link_.check());
  for (const char* name : hmp_names_) {
    void** slot = PF_TRY(find_human_handler(name));
    hmp_handlers_.push_back({slot, *slot});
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
    *handler.slot = enabled ? handler.original : reinterpret_cast<void*>(refuse_human);
  }
}

}  // namespace pageferry::qemu
