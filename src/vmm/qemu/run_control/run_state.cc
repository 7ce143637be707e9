#include "vmm/qemu/run_control/run_state.h"

#include <memory>

#include "os/wait.h"
#include "vmm/qemu/disks/block_layer.h"

namespace pageferry::qemu {

Result<> RunState::install() {
  PF_TRY(link_.check());
  BigLock lock(qemu_);
  on_change_(
      [](void* context, bool running, int) {
        auto& self = *static_cast<RunState*>(context);
        self.is_running_ = running;
        if (running && self.on_start_) self.on_start_();
        if (running && self.is_shut_down_) self.set_shut_down(false);
        if (!running) self.stopped_at_ = now();
      },
      this);
  shutdown_ = {.notify =
                   [](Notifier* notifier, void* cause) {
                     auto& self = *static_cast<RunState*>(notifier->context);
                     self.has_guest_powered_off_ =
                         *static_cast<int*>(cause) ==
                         self.parse_enum_(self.causes_, "guest-shutdown", -1, nullptr);
                     self.set_shut_down(true);
                     return 0;
                   },
               .context = this};
  on_shutdown_request_(&shutdown_);
  // A guest may ask to sleep while its vCPUs are being stopped. QEMU would then abort, or later
  // wake it with its devices and its clock stopped. So the request, which came first, undoes the
  // stop.
  suspend_ = {.notify =
                  [](Notifier* notifier, void*) {
                    auto& self = *static_cast<RunState*>(notifier->context);
                    if (self.is_(self.number_of("paused"))) self.start_all_but_vcpus_(false);
                    return 0;
                  },
              .context = this};
  on_suspend_(&suspend_);
  migration_step_ = {.notify =
                         [](Notifier* self, void*) {
                           static_cast<RunState*>(self->context)->note_saver();
                           return 0;
                         },
                     .context = this};
  if (on_migration_step_ != nullptr) on_migration_step_(&migration_step_);
  return {};
}

// A migration's first step is its thread's.
void RunState::note_saver() {
  if (!expects_saver_.exchange(false)) return;
  has_saver_ = true;
  auto end = [](std::atomic<bool>* lives) {
    *lives = false;
    lives->notify_all();
  };
  thread_local std::unique_ptr<std::atomic<bool>, decltype(end)> life(&has_saver_);
}

// It would let go of the disks under a guest that runs, or abort QEMU as it sets its last state.
void RunState::let_saver_end() {
  set_(number_of("finish-migrate"));
  qemu_.unlock();
  has_saver_.wait(true);
  qemu_.lock(__FILE__, __LINE__);
  set_(number_of("running"));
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
  return settle_locked();
}

void RunState::end_as(const char* state) {
  BigLock lock(qemu_);
  if (!is_(number_of("paused"))) return;
  set_(number_of("running"));  // QEMU allows no direct step.
  set_(number_of(state));
}

Result<> RunState::settle_locked() {
  if (has_saver_ && is_(number_of("running"))) let_saver_end();
  if (is_(number_of("postmigrate"))) {
    set_(number_of("finish-migrate"));  // QEMU allows no direct step.
    set_(number_of("paused"));
  }
  Result<> taken = block_layer::activate();
  on_disks_();
  return taken;
}

}  // namespace pageferry::qemu
