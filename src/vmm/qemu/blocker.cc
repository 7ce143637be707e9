#include "vmm/qemu/blocker.h"

namespace pageferry::qemu {
namespace {

Blocker* installed = nullptr;  // QEMU gives a command no context.

}  // namespace

Result<> Blocker::install() {
  PF_TRY(link_.check());
  installed = this;
  register_command_(commands_, kMigrate, migrate, 0, 0);
  // QEMU also calls this at a migration's start, when it accepts no blocker.
  notifier_.notify = [](Notifier*, void*) {
    installed->add_if_wanted();
    return 0;
  };
  on_migration_change_(&notifier_, notifier_.notify);
  return {};
}

Result<> Blocker::raise(Holder holder) {
  unsigned before = std::exchange(holders_, holders_ | holder);
  add_if_wanted();
  if (added_) return {};
  holders_ = before;
  return fail(Error::Kind::kRefused, "QEMU is busy with a migration or a snapshot of its own");
}

void Blocker::lower(Holder holder) {
  holders_ &= ~holder;
  if (holders_ == 0) lift();
}

void Blocker::migrate(void* arguments, void* answer, QemuError** error) {
  installed->lift();
  installed->qmp_migrate_(arguments, answer, error);
  installed->add_if_wanted();  // It may have been refused.
}

void Blocker::add_if_wanted() {
  if (holders_ == 0 || added_) return;
  if (reason_ == nullptr) {
    make_error_(&reason_, __FILE__, __LINE__, "Blocker",
                "pageferry is moving this VM; try again when the move has ended");
  }
  added_ = add_(handle(), nullptr) == 0;
}

void Blocker::lift() {
  if (std::exchange(added_, false)) remove_(handle());
}

}  // namespace pageferry::qemu
