#pragma once

#include <string>

#include "vmm/qemu/hooks/commands.h"

namespace pageferry::qemu {

// While anything holds it raised, QEMU refuses `savevm` and `migrate`, and says why. Only kMigrate
// gets past it. There is one in a process, and it lasts until QEMU exits. All methods but key()
// need a BigLock.
//
// One of QEMU's migration blockers is not enough for that. QEMU has none while it migrates, and
// `loadvm` heeds none. So for every holder but kDirtyLog, the commands themselves are disabled too.
class Blocker {
 public:
  // A QMP command like `migrate`, which also wants key() as its argument "key". It holds the
  // blocker raised until QEMU has cleaned up after that migration. With the argument
  // "direction", it is like `migrate-incoming`.
  static constexpr const char* kMigrate = "x-pageferry-migrate";

  enum Holder : unsigned {
    kSettings = 1 << 0,  // Under ours, QEMU's copy would hold no RAM.
    kDirtyLog = 1 << 1,  // QEMU's copy would lack the writes whose marks we have taken.
    kManager = 1 << 2,   // Under libvirt's settings for its migration, nothing could read the copy.
    kOwnMigration = 1 << 3,  // Another copy would share QEMU's one migration state with it.
  };

  Result<> install();
  const std::string& key() const { return key_; }

  // Fails while QEMU is migrating or taking a snapshot. A holder may repeat either call.
  Result<> raise(Holder holder);
  void lower(Holder holder);
  // Whether QEMU has yet to clean up after kMigrate. Until then no capability can be set: the
  // clean-up goes by them, and crashes on channels of multifd that were never made.
  bool holds_capabilities() const { return (holders_ & kOwnMigration) != 0; }

 private:
  static void migrate(void* arguments, void* answer, QemuError** error);

  void handle_migration_change();
  void hold(unsigned holders);
  void add();
  void lift();
  void* handle() { return takes_address_ ? static_cast<void*>(&reason_) : reason_; }

  Linker link_;
  void (*make_error_)(QemuError** error, const char* file, int line, const char* function,
                      const char* format, ...) = link_("error_setg_internal");
  int (*add_)(void* reason, QemuError** error) = link_("migrate_add_blocker_internal");
  void (*remove_)(void* reason) = link_("migrate_del_blocker");
  // From 8.2 on, those two take the address of the reason, and free it when they are done with it.
  bool takes_address_ = exported("migrate_add_blocker_normal") != nullptr;
  // The older function has no second parameter.
  void (*on_migration_change_)(Notifier*, int (*)(Notifier*, void*)) =
      link_("migration_add_notifier", "add_migration_state_change_notifier");
  void* commands_ = link_("qmp_commands");
  void (*register_command_)(void* commands, const char* name, decltype(&migrate), int options,
                            uint64_t features) = link_("qmp_register_command");
  decltype(&migrate) qmp_migrate_ = link_("qmp_marshal_migrate");
  decltype(&migrate) qmp_migrate_incoming_ = link_("qmp_marshal_migrate_incoming");
  const char* (*get_argument_)(void* arguments, const char* name) = link_("qdict_get_try_str");
  void (*drop_argument_)(void* arguments, const char* name) = link_("qdict_del");
  // The second is used only in a QEMU that lacks the first. In older ones it has a parameter.
  bool (*is_idle_)() = exported<bool()>("migration_is_idle");
  bool (*is_running_)() = link_("migration_is_running");

  Commands copy_commands_ = Commands::that_copy();
  Commands setters_ = Commands::that_set_capabilities();
  std::string key_;
  Notifier notifier_;
  QemuError* reason_ = nullptr;
  unsigned holders_ = 0;
  bool added_ = false;
  // QEMU calls a migration completed or failed while its thread still runs. This lasts beyond that.
  bool awaits_clean_up_ = false;
};

}  // namespace pageferry::qemu
