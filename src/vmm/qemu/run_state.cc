#include "vmm/qemu/run_state.h"

#include "os/wait.h"
#include "vmm/qemu/block_layer.h"

namespace pageferry::qemu {

Result<> RunState::install() {
  PF_TRY(link_.check());
  BigLock lock(qemu_);
  on_change_(
      [](void* context, bool running, int state) {
        auto& self = *static_cast<RunState*>(context);
        self.is_running_ = running;
        if (running && self.on_start_) self.on_start_();
        if (running && self.is_shut_down_) self.set_shut_down(false);
        if (!running) self.stopped_at_ = now();
        self.stopped_by_migration_ = state == self.number_of("finish-migrate");
      },
      this);
  shutdown_ = {.notify =
                   [](Notifier* self, void*) {
                     static_cast<RunState*>(self->context)->set_shut_down(true);
                     return 0;
                   },
               .context = this};
  on_shutdown_request_(&shutdown_);
  return {};
}

void RunState::set_shut_down(bool is_shut_down) {
  is_shut_down_ = is_shut_down;
  if (on_shutdown_) on_shutdown_(is_shut_down);
}

void RunState::on_shutdown(std::function<void(bool)> call) {
  BigLock lock(qemu_);
  on_shutdown_ = std::move(call);
}

void RunState::on_start(std::function<void()> call) {
  BigLock lock(qemu_);
  on_start_ = std::move(call);
}

Result<> RunState::settle_paused() {
  BigLock lock(qemu_);
  if (is_(number_of("postmigrate"))) {
    set_(number_of("finish-migrate"));  // QEMU allows no direct step.
    set_(number_of("paused"));
  }
  return block_layer::activate();
}

}  // namespace pageferry::qemu
