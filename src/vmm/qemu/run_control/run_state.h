#pragma once

#include <atomic>
#include <functional>

#include "base/units.h"
#include "vmm/qemu/hooks/exports.h"

namespace pageferry::qemu {

// What a stopped VM needs, and no monitor can do. It lasts until QEMU exits. Each method that
// can fail takes QEMU's big lock.
class RunState {
 public:
  // `on_disks` is called with the big lock, after each try to take the disks.
  RunState(const Exports& qemu, std::function<void()> on_disks)
      : qemu_(qemu), on_disks_(std::move(on_disks)) {}

  Result<> install();
  // QEMU calls it whenever it starts the VM. This takes the big lock.
  void on_start(std::function<void()> call);
  // With true when the guest has powered off or QEMU is told to exit, and with false if the VM then
  // starts again, as in libvirt's reboot. This takes the big lock too.
  void on_shutdown(std::function<void(bool)> call);
  // Whether that was the cause of the latest such call. This needs the big lock.
  bool has_guest_powered_off() const { return has_guest_powered_off_; }
  bool is_shut_down() const { return is_shut_down_; }
  bool is_running() const { return is_running_; }

  // When its vCPUs last stopped, which is before QEMU drains and flushes its disks.
  Instant stopped_at() const { return stopped_at_; }

  // The saver is the thread of a migration that begins while this is set.
  void expect_saver(bool expected) { expects_saver_ = expected; }

  // Makes a VM that has been saved or loaded an ordinary paused one, which holds its disks. A
  // monitor could do that only by running it.
  Result<> settle_paused();
  // The same for a caller that has the big lock. One that is starting the VM first lets go of that
  // lock until the saver has ended.
  Result<> settle_locked();
  // Gives a paused VM the state in which its guest has ended. This takes the big lock.
  void end_as(const char* state);

 private:
  int number_of(const char* state) const { return parse_enum_(names_, state, -1, nullptr); }
  void set_shut_down(bool is_shut_down);
  void note_saver();
  void let_saver_end();

  Linker link_;
  const void* names_ = link_("RunState_lookup");
  const void* causes_ = link_("ShutdownCause_lookup");
  int (*parse_enum_)(const void* names, const char* name, int otherwise,
                     QemuError** error) = link_("qapi_enum_parse");
  bool (*is_)(int state) = link_("runstate_check");
  void (*set_)(int state) = link_("runstate_set");
  void* (*on_change_)(void (*)(void* context, bool running, int state),
                      void* context) = link_("qemu_add_vm_change_state_handler");
  void (*on_shutdown_request_)(Notifier*) = link_("qemu_register_shutdown_notifier");
  void (*on_suspend_)(Notifier*) = link_("qemu_register_suspend_notifier");
  int (*start_all_but_vcpus_)(bool steps) = link_("vm_prepare_start");
  // Only a debugger makes this necessary, so a QEMU that lacks it can still move.
  void (*on_migration_step_)(Notifier*) = exported<void(Notifier*)>("precopy_add_notifier");

  const Exports& qemu_;
  const std::function<void()> on_disks_;
  std::function<void()> on_start_;
  std::function<void(bool)> on_shutdown_;
  Notifier shutdown_;
  Notifier suspend_;
  Notifier migration_step_;
  std::atomic<bool> expects_saver_ = false;
  std::atomic<bool> has_saver_ = false;
  std::atomic<bool> is_shut_down_ = false;  // Changed under the big lock.
  bool has_guest_powered_off_ = false;
  std::atomic<bool> is_running_ = false;
  std::atomic<Instant> stopped_at_;
};

}  // namespace pageferry::qemu
