#include "vmm/qemu/hooks/blocker.h"

#include <random>

namespace pageferry::qemu {
namespace {

Blocker* installed = nullptr;  // QEMU gives a command no context.

}  // namespace

Result<> Blocker::install() {
  PF_TRY(link_.check());
  PF_TRY(copy_commands_.find());
  PF_TRY(setters_.find());
  std::random_device random;
  key_ = fmt::format("pageferry-key-{:08x}{:08x}", random(), random());
  installed = this;
  register_command_(commands_, kMigrate, migrate, 0, 0);
  notifier_.notify = [](Notifier*, void*) {
    installed->handle_migration_change();
    return 0;
  };
  on_migration_change_(&notifier_, notifier_.notify);
  return {};
}

Result<> Blocker::raise(Holder holder) {
  unsigned before = holders_;
  if (!awaits_clean_up_) {
    hold(before | holder);
    if (added_) return {};
    hold(before);
  }
  return fail(Error::Kind::kRefused, "QEMU is busy with a migration or a snapshot of its own");
}

void Blocker::lower(Holder holder) { hold(holders_ & ~holder); }

void Blocker::migrate(void* arguments, void* answer, QemuError** error) {
  Blocker& self = *installed;
  const char* key = self.get_argument_(arguments, "key");
  if (key == nullptr || key != self.key_) {
    self.make_error_(error, __FILE__, __LINE__, "Blocker", "only pageferry may give this command");
    return;
  }
  self.drop_argument_(arguments, "key");
  if (self.get_argument_(arguments, "direction") != nullptr) {
    self.drop_argument_(arguments, "direction");
    return self.qmp_migrate_incoming_(arguments, answer, error);
  }
  self.lift();
  self.qmp_migrate_(arguments, answer, error);
  // It may have been refused, or have failed at once.
  self.hold(self.awaits_clean_up_ ? self.holders_ | kOwnMigration : self.holders_);
}

// QEMU calls this before it starts a migration's thread, and again when it has joined it.
void Blocker::handle_migration_change() {
  awaits_clean_up_ = is_idle_ != nullptr ? !is_idle_() : is_running_();
  if (!awaits_clean_up_) lower(kOwnMigration);
}

void Blocker::hold(unsigned holders) {
  holders_ = holders;
  copy_commands_.set_enabled((holders & ~kDirtyLog) == 0);
  setters_.set_enabled(!holds_capabilities());
  if (holders == 0) {
    lift();
  } else {
    add();
  }
}

// QEMU accepts no blocker while it migrates.
void Blocker::add() {
  if (added_) return;
  if (reason_ == nullptr) make_error_(&reason_, __FILE__, __LINE__, "Blocker", "%s", kRefusal);
  added_ = add_(handle(), nullptr) == 0;
}

void Blocker::lift() {
  if (std::exchange(added_, false)) remove_(handle());
}

}  // namespace pageferry::qemu
