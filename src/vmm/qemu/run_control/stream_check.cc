#include "vmm/qemu/run_control/stream_check.h"

#include <unistd.h>

#include <utility>

#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

constexpr int kPrecopyNotifyComplete = 3;

StreamCheck* installed = nullptr;  // QEMU gives a command no context.

}  // namespace

void StreamCheck::install() {
  if (!link_.check()) return;  // The gate refuses such a QEMU.
  installed = this;
  if (QmpCommand* command = find_command_(commands_, "migrate"))
    qmp_migrate_ = std::exchange(command->handler, migrate);
  on_migration_step_(&notifier_);
}

// QEMU resumes only a postcopy that was cut. Its source is stale, and has pages that the VM needs.
void StreamCheck::migrate(void* arguments, void* answer, QemuError** error) {
  if (installed->flag_(arguments, "resume", false))
    return installed->qmp_migrate_(arguments, answer, error);
  const Result<> admitted = catching([] { return installed->admit_(false); });
  if (admitted) return installed->qmp_migrate_(arguments, answer, error);
  installed->make_error_(error, __FILE__, __LINE__, "StreamCheck", "%s",
                         admitted.error().message.c_str());
}

// An internal snapshot takes the same steps on the main thread. It has its own version of the
// disks.
int StreamCheck::handle_step(Notifier* /*notifier*/, void* step) {
  if (*static_cast<int*>(step) != kPrecopyNotifyComplete || installed->gate_.is_saving() ||
      ::gettid() == ::getpid())
    return 0;
  if (const Result<> admitted = catching([] { return installed->admit_(true); }); !admitted) {
    say({"QEMU's migration is cancelled, since ", admitted.error().message});
    installed->cancel_migration_(nullptr);
  }
  return 0;
}

}  // namespace pageferry::qemu
