#include "vmm/qemu/disks/mirrors.h"

#include <set>
#include <utility>

#include "vmm/qemu/disks/write_hook.h"
#include "vmm/qemu/hooks/commands.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu::block_layer {
namespace {

struct Watcher {
  Linker link;
  void* commands = link("qmp_commands");
  QmpCommand* (*find_command)(void* commands, const char* name) = link("qmp_find_command");
  const char* (*argument)(void* arguments, const char* name) = link("qdict_get_try_str");
  BlockDriverState* (*find_node)(const char* drive, const char* node,
                                 QemuError**) = link("bdrv_lookup_bs");

  QmpHandler* original = nullptr;
  std::set<const BlockDriverState*> whole;  // They are only compared.
};

Watcher* watcher = nullptr;  // QEMU gives a command no context.

void start_mirror(void* arguments, void* answer, QemuError** error) {
  const char* device = watcher->argument(arguments, "device");
  const char* sync = watcher->argument(arguments, "sync");
  // Afterwards a drive's name stands for the job's filter.
  BlockDriverState* node = watcher->find_node(device, device, nullptr);
  watch_present_nodes();
  const char* target = watcher->argument(arguments, "target");
  watch_mirror(node, watcher->find_node(target, target, nullptr));
  watcher->original(arguments, answer, error);
  if (*error != nullptr) return;
  MemoryPatience patience;
  watcher->whole.erase(node);
  if (std::string_view(sync) == "full") watcher->whole.insert(node);
}

}  // namespace

Result<> watch_mirrors() {
  watcher = new Watcher;
  PF_TRY(watcher->link.check());
  if (QmpCommand* command = watcher->find_command(watcher->commands, "blockdev-mirror"))
    watcher->original = std::exchange(command->handler, start_mirror);
  return {};
}

bool mirrors_whole_chain(const BlockDriverState* node) {
  return watcher != nullptr && watcher->whole.contains(node);
}

}  // namespace pageferry::qemu::block_layer
