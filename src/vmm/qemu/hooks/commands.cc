#include "vmm/qemu/hooks/commands.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <span>
#include <utility>

namespace pageferry::qemu {
namespace {

// The start of QEMU's HMPCommand.
struct HumanCommand {
  const char* names;  // As in "cont|c".
  const char* texts[4];
  void* handler;
};

// A command of QEMU's table, and the handler that it had before we replaced any.
struct HumanEntry {
  HumanCommand* command;
  void* original;
};

using HumanPrinter = int(void* monitor, const char* format, ...);

HumanPrinter* human_printer(Linker& link) { return link("monitor_hmp_printf", "monitor_printf"); }

// The table ends with an entry of zeros, and its entries have grown by a word in QEMU 11.1. Steps
// that are too short cannot pass over that end, so the shorter are tried first.
Result<std::vector<HumanEntry>> read_human_table() {
  Linker link;
  human_printer(link);
  void* cont = link("hmp_cont");
  auto* get_table = exported<void**(bool info)>("hmp_cmds_for_target");  // From QEMU 11.0 on.
  void** table = get_table != nullptr ? get_table(false) : link("hmp_cmds");
  PF_TRY(link.check());
  for (size_t words : {10, 11}) {
    std::vector<HumanEntry> entries;
    for (void** at = table; *at != nullptr; at += words) {
      auto* command = reinterpret_cast<HumanCommand*>(at);
      entries.push_back({command, command->handler});
    }
    auto known = std::ranges::find(entries, cont, &HumanEntry::original);
    if (known != entries.end() && std::string_view(known->command->names) == "cont|c")
      return entries;
  }
  return fail(Error::Kind::kRefused, "this QEMU's human monitor has an unknown layout");
}

Result<std::span<const HumanEntry>> human_commands() {
  static const auto& table = *new Result<std::vector<HumanEntry>>(read_human_table());
  if (!table) return std::unexpected(table.error());
  return *table;
}

// A name that ends with a dash stands for all that start so.
bool is_among(std::span<const char* const> names, std::string_view name) {
  return std::ranges::any_of(names, [&](std::string_view one) {
    return one.ends_with('-') ? name.starts_with(one) : name == one;
  });
}

void print_error(void* monitor, const char* text) {
  Linker link;
  human_printer(link)(monitor, "Error: %s\n", text);
}

// How many disabled sets have each command.
struct Holds {
  struct Human {
    int count = 0;
    void* original = nullptr;
  };

  std::map<std::string_view, int> qmp;
  std::map<void**, Human> human;
};

Holds& holds() {
  static auto& holds = *new Holds;
  return holds;
}

std::atomic<bool> was_swapped = false;
std::atomic<bool> was_resized = false;
const char* (*text_argument)(const void* arguments, const char* name) = nullptr;

// Of the commands that are watched, only `qom-set` names a property, and `qemu-io` a command.
void note_swap(const void* arguments) {
  auto text_of = [&](const char* name) {
    return arguments != nullptr ? text_argument(arguments, name) : nullptr;
  };
  if (const char* property = text_of("property")) {
    if (!std::string_view(property).starts_with("drive")) return;
  } else if (const char* command = text_of("command")) {
    if (std::string_view(command).contains("trunc")) was_resized = true;
    if (!std::string_view(command).contains("reopen")) return;
  }
  was_swapped = true;
}

void note_resize(const void* /*arguments*/) { was_resized = true; }

void (*before_copy)() = nullptr;

void note_copy(const void* /*arguments*/) { before_copy(); }

void (*after_plug)() = nullptr;

void note_plug(const void* /*arguments*/) { after_plug(); }

enum class When : bool { kBefore, kAfter };

// QEMU gives a handler no context, so each needs a function of its own, which `kKey` tells apart.
template <int kKey, auto kNote = note_swap, When kWhen = When::kBefore>
void watch(QmpCommand* command) {
  static QmpHandler* original = nullptr;
  if (command == nullptr) return;
  original = std::exchange(command->handler, [](void* arguments, void* answer, QemuError** error) {
    if (kWhen == When::kBefore) kNote(arguments);
    original(arguments, answer, error);
    if (kWhen == When::kAfter) kNote(arguments);
  });
}

// Returns the handler that it had. One that is disabled stays so.
HumanHandler* replace(void** slot, HumanHandler* ours) {
  Holds::Human& hold = holds().human[slot];
  void*& handler = hold.count > 0 ? hold.original : *slot;
  return reinterpret_cast<HumanHandler*>(std::exchange(handler, reinterpret_cast<void*>(ours)));
}

template <int kKey, auto kNote = note_swap, When kWhen = When::kBefore>
void watch(void** slot) {
  static HumanHandler* original = nullptr;
  HumanHandler* watcher = [](void* monitor, const void* arguments) {
    if (kWhen == When::kBefore) kNote(arguments);
    original(monitor, arguments);
    if (kWhen == When::kAfter) kNote(arguments);
  };
  original = replace(slot, watcher);
}

constexpr std::array kQmpWriters{"block-commit",
                                 "block-dirty-bitmap-remove",
                                 "block-export-add",
                                 "block-job-finalize",
                                 "block-job-resume",
                                 "block-stream",
                                 "block_resize",
                                 "blockdev-backup",
                                 "blockdev-change-medium",
                                 "blockdev-del",
                                 "blockdev-mirror",
                                 "blockdev-remove-medium",
                                 "blockdev-reopen",
                                 "blockdev-snapshot",
                                 "blockdev-snapshot-delete-internal-sync",
                                 "blockdev-snapshot-internal-sync",
                                 "blockdev-snapshot-sync",
                                 "block-job-complete",
                                 "change-backing-file",
                                 "device_del",
                                 "drive-backup",
                                 "drive-mirror",
                                 "eject",
                                 "job-complete",
                                 "job-finalize",
                                 "job-resume",
                                 "nbd-server-add",
                                 "snapshot-delete",
                                 "snapshot-load",
                                 "snapshot-save",
                                 "transaction",
                                 "x-blockdev-amend"};
constexpr std::array kHumanWriters{"hmp_block_job_complete",
                                   "hmp_block_job_resume",
                                   "hmp_block_resize",
                                   "hmp_block_stream",
                                   "hmp_change",
                                   "hmp_commit",
                                   "hmp_delvm",
                                   "hmp_device_del",
                                   "hmp_drive_backup",
                                   "hmp_drive_del",
                                   "hmp_drive_mirror",
                                   "hmp_eject",
                                   "hmp_loadvm",
                                   "hmp_migrate",
                                   "hmp_nbd_server_add",
                                   "hmp_nbd_server_start",
                                   "hmp_qemu_io",
                                   "hmp_savevm",
                                   "hmp_snapshot_blkdev",
                                   "hmp_snapshot_blkdev_internal",
                                   "hmp_snapshot_delete_blkdev_internal"};

ImageCommand classify(std::string_view name, const void* arguments) {
  auto has = [&](auto... words) { return (name.contains(words) || ...); };
  if (name == "blockdev-del") return {.closes_a_node = true};
  if (has("export", "nbd")) {
    auto* flag = exported<bool(const void*, const char*, bool)>("qdict_get_try_bool");
    return {true, flag == nullptr || flag(arguments, "writable", false)};
  }
  // Such a job writes an overlay that copies on read. A node that is its target may be any disk.
  if (has("backup", "mirror")) return {has("blockdev"), true};
  return {has("qemu_io", "resize"), has("qemu_io", "resize", "snapshot", "vm", "commit", "stream",
                                        "job", "transaction", "bitmap", "backing", "amend")};
}

Result<> (*admit_write)(ImageCommand) = nullptr;
void (*after_write)() = nullptr;

Result<> admit_writer(std::string_view name, const void* arguments) {
  return admit_write(classify(name, arguments));
}

template <size_t kKey>
void guard(QmpCommand* command) {
  static QmpHandler* original = nullptr;
  if (command == nullptr) return;
  original = std::exchange(command->handler, [](void* arguments, void* answer, QemuError** error) {
    using MakeError = void(QemuError**, const char* file, int line, const char* function,
                           const char* format, ...);
    const Result<> admitted = admit_writer(kQmpWriters[kKey], arguments);
    admitted ? original(arguments, answer, error)
             : exported<MakeError>("error_setg_internal")(error, __FILE__, __LINE__, "guard", "%s",
                                                          admitted.error().message.c_str());
    after_write();
  });
}

template <size_t kKey>
void guard(const Result<void**>& slot) {
  static HumanHandler* original = nullptr;
  if (!slot) return;
  original = replace(*slot, [](void* monitor, const void* arguments) {
    const Result<> admitted = admit_writer(kHumanWriters[kKey], arguments);
    admitted ? original(monitor, arguments)
             : print_error(monitor, admitted.error().message.c_str());
    after_write();
  });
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
  watch<7>(PF_TRY(find_human_handler("hmp_qemu_io")));
  watch<0, note_resize>(find(commands, "block_resize"));
  watch<1, note_resize>(PF_TRY(find_human_handler("hmp_block_resize")));
  return {};
}

bool has_seen_a_swap() { return was_swapped; }

bool has_seen_a_resize() { return was_resized; }

Result<> call_before_copies(void (*call)()) {
  Linker link;
  void* commands = link("qmp_commands");
  QmpCommand* (*find)(void* commands, const char* name) = link("qmp_find_command");
  PF_TRY(link.check());
  before_copy = call;
  watch<0, note_copy>(find(commands, "migrate"));
  watch<1, note_copy>(find(commands, "query-migrate"));
  watch<2, note_copy>(find(commands, "snapshot-save"));
  watch<3, note_copy>(find(commands, "xen-save-devices-state"));
  watch<4, note_copy>(PF_TRY(find_human_handler("hmp_migrate")));
  watch<5, note_copy>(PF_TRY(find_human_handler("hmp_savevm")));
  return {};
}

void ask_before_writes(Result<> (*admit)(ImageCommand), void (*done)()) {
  Linker link;
  void* commands = link("qmp_commands");
  QmpCommand* (*find)(void* commands, const char* name) = link("qmp_find_command");
  if (!link.check()) return;  // The gate refuses such a QEMU.
  admit_write = admit;
  after_write = done;
  [&]<size_t... kKeys>(std::index_sequence<kKeys...>) {
    (guard<kKeys>(find(commands, kQmpWriters[kKeys])), ...);
  }(std::make_index_sequence<kQmpWriters.size()>());
  []<size_t... kKeys>(std::index_sequence<kKeys...>) {
    (guard<kKeys>(find_human_handler(kHumanWriters[kKeys])), ...);
  }(std::make_index_sequence<kHumanWriters.size()>());
}

Result<> call_after_plugs(void (*call)()) {
  Linker link;
  void* commands = link("qmp_commands");
  QmpCommand* (*find)(void* commands, const char* name) = link("qmp_find_command");
  PF_TRY(link.check());
  after_plug = call;
  watch<0, note_plug, When::kAfter>(find(commands, "device_add"));
  watch<1, note_plug, When::kAfter>(PF_TRY(find_human_handler("hmp_device_add")));
  watch<2, note_plug, When::kAfter>(find(commands, "blockdev-snapshot"));
  watch<3, note_plug, When::kAfter>(find(commands, "blockdev-snapshot-sync"));
  watch<4, note_plug, When::kAfter>(find(commands, "transaction"));
  watch<5, note_plug, When::kAfter>(PF_TRY(find_human_handler("hmp_snapshot_blkdev")));
  return {};
}

// The human monitor has no way to disable a command, so its handler is replaced. It is found by its
// address, in a copy of the table from before any was.
Result<void**> find_human_handler(const char* name) {
  std::span table = PF_TRY(human_commands());
  void* handler = exported(name);
  auto entry = std::ranges::find(table, handler, &HumanEntry::original);
  if (handler != nullptr && entry != table.end()) return &entry->command->handler;
  return fail(Error::Kind::kRefused, "this QEMU's human monitor does not have {}", name);
}

void refuse_human(void* monitor, const void* /*arguments*/) { print_error(monitor, kRefusal); }

void Commands::speak_of_a_stopped_vm() {
  refusal_ = kLeftStopped;
  refuse_human_ = [](void* monitor, const void*) { print_error(monitor, kLeftStopped); };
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

// Of these, `cont`, `stop` and `system_reset` have RunCommands ahead of them.
Commands Commands::that_may_disturb_a_switchover() {
  // clang-format off
  return {{"query-", "x-query-", "qom-get", "qom-list", "qom-list-", "device-list-properties",
           "human-monitor-command", "qmp_capabilities", "trace-event-", "ringbuf-read",
           "cont", "stop", "system_reset", "quit", "yank", "set-action", "watchdog-set-action",
           "migrate-set-", "migrate_cancel", "set-vcpu-dirty-limit", "cancel-vcpu-dirty-limit",
           "add-fd", "remove-fd", "getfd", "closefd", "chardev-add", "chardev-remove",
           "add_client", "client_migrate_info", "set_password", "expire_password",
           "change-vnc-password", "display-reload", "display-update", "screendump",
           "block_set_io_throttle", "block-set-write-threshold", "block-latency-histogram-set",
           "job-cancel", "job-dismiss", "block-job-cancel", "block-job-dismiss",
           "block-export-del", "nbd-server-start", "nbd-server-remove", "nbd-server-stop"},
          {"info", "help|?", "print|p", "cpu", "gpa2hva", "gpa2hpa", "qom-get", "qom-list", "log",
           "logfile", "trace-event", "trace-file", "sync-profile", "ringbuf_read", "gdbserver",
           "cont|c", "stop|s", "system_reset", "quit|q", "watchdog_action",
           "migrate_set_capability", "migrate_set_parameter", "migrate_cancel",
           "set_vcpu_dirty_limit", "cancel_vcpu_dirty_limit", "getfd", "closefd", "chardev-add",
           "chardev-remove", "hostfwd_add", "hostfwd_remove", "client_migrate_info", "set_password",
           "expire_password", "screendump", "block_set_io_throttle", "block_job_cancel",
           "nbd_server_remove", "nbd_server_stop"},
          Meaning::kAllOthers};
  // clang-format on
}

Result<> Commands::find() {
  PF_TRY(link_.check());
  if (meaning_ == Meaning::kAllOthers) {
    PF_TRY(find_all_others());
  } else {
    found_ = qmp_names_;
    for (const char* name : hmp_names_) slots_.push_back(PF_TRY(find_human_handler(name)));
  }
  // So that set_enabled() allocates nothing, and cannot fail half way.
  for (const char* name : found_) holds().qmp.try_emplace(name);
  for (void** slot : slots_) holds().human.try_emplace(slot);
  return {};
}

Result<> Commands::find_all_others() {
  size_t count = 0;
  for_each_(
      qmp_commands_, [](const QmpCommand*, void* sum) { ++*static_cast<size_t*>(sum); }, &count);
  found_.reserve(count);  // Nothing may be thrown through QEMU.
  for_each_(
      qmp_commands_,
      [](const QmpCommand* command, void* context) {
        auto& self = *static_cast<Commands*>(context);
        if (!is_among(self.qmp_names_, command->name)) self.found_.push_back(command->name);
      },
      this);
  for (auto [command, original] : PF_TRY(human_commands())) {
    if (original != nullptr && !is_among(hmp_names_, command->names)) {
      slots_.push_back(&command->handler);
    }
  }
  return {};
}

void Commands::set_enabled(bool enabled) {
  if (std::exchange(is_enabled_, enabled) == enabled) return;
  for (const char* name : found_) {
    int& count = holds().qmp[name];
    if (enabled && --count == 0) enable_(qmp_commands_, name);
    if (enabled) continue;
    ++count;
    disable_(qmp_commands_, name, refusal_);
  }
  for (void** slot : slots_) {
    auto& [count, original] = holds().human[slot];
    if (enabled && --count == 0) *slot = original;
    if (enabled) continue;
    if (count++ == 0) original = *slot;
    *slot = reinterpret_cast<void*>(refuse_human_);
  }
}

}  // namespace pageferry::qemu
