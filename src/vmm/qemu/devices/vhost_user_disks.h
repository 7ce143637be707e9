#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "base/traits.h"
#include "base/units.h"
#include "vmm/qemu/devices/vhost_user_sockets.h"
#include "vmm/qemu/hooks/commands.h"

namespace pageferry::qemu {

// A vhost-user backend should finish its requests before it lets QEMU stop a queue, and
// qemu-storage-daemon does not. It writes guest memory after the last sync of the dirty log, and
// then drops its other requests, so the guest's disk hangs. Waiting after the stop is therefore too
// late. Whenever the VM stops, for either mover or for a user, this waits with the vCPUs paused and
// the queues still running until those are empty. It lasts until QEMU exits.
// See journal/bugs/qemu/storage-daemon-writes-after-the-stop.md.
class VhostUserDisks {
 public:
  VhostUserDisks(const Exports& qemu, const VhostUserSockets& sockets)
      : qemu_(qemu), sockets_(sockets) {}

  Result<> install();

  // For a stop that can still be called off. Call it on QEMU's main thread, with the big lock,
  // while the VM runs. On success the caller must stop the VM. On failure the VM runs on unharmed.
  Result<> drain_before_stop();
  // When the latest drain_before_stop() paused the vCPUs, if it did. Any thread may ask.
  std::optional<Instant> paused_at() const;
  // Fails while the VM is stopped with requests left in flight. Any thread may ask.
  Result<> check_drained() const;

  // Each such disk by its address. A backend tells QEMU only its size. This needs the big lock.
  Traits::Disks describe() const;

 private:
  struct VirtQueue;

  // Those with a backend, and with rings that can be read.
  std::vector<Object*> find_disks() const;
  bool is_connected(Object* disk) const;
  // Fails at the deadline, once no request has completed for long, or when QEMU is told to exit.
  // The vCPUs must be paused.
  Result<> drain(const std::vector<Object*>& disks, Instant deadline) const;
  void handle_state_change(bool running, int state);
  // Stands for QEMU's command, which a save and every kind of migration begin with.
  static void migrate(void* arguments, void* answer, QemuError** error);

  const Exports& qemu_;
  const VhostUserSockets& sockets_;
  Linker link_;
  void* (*on_change_)(void (*)(void* context, bool running, int state), void* context,
                      int priority) = link_("qemu_add_vm_change_state_handler_prio");
  void (*pause_vcpus_)() = link_("pause_all_vcpus");
  void (*resume_vcpus_)() = link_("resume_all_vcpus");
  void (*stop_clock_)() = link_("cpu_disable_ticks");
  void (*start_clock_)() = link_("cpu_enable_ticks");
  int (*reason_to_exit_)() = link_("qemu_shutdown_requested_get");
  const void* run_states_ = link_("RunState_lookup");
  int (*number_of_)(const void* names, const char* name, int otherwise,
                    QemuError**) = link_("qapi_enum_parse");
  uint32_t (*read_config_)(Object* disk, uint32_t offset) = link_("virtio_config_modern_readl");
  bool (*flag_of_)(Object*, const char* property, QemuError**) = link_("object_property_get_bool");
  int (*queue_count_)(Object* disk) = link_("virtio_get_num_queues");
  VirtQueue* (*queue_of_)(Object* disk, int queue) = link_("virtio_get_queue");
  void (*rewind_to_used_)(Object* disk, int queue) = link_("virtio_queue_restore_last_avail_idx");
  unsigned (*position_of_)(Object* disk, int queue) = link_("virtio_queue_get_last_avail_idx");
  int (*is_empty_)(VirtQueue*) = link_("virtio_queue_empty");
  void (*kick_)(Object* disk, int queue) = link_("virtio_queue_notify");
  void (*cancel_migration_)(QemuError**) = link_("qmp_migrate_cancel");
  void* commands_ = link_("qmp_commands");
  QmpCommand* (*find_command_)(void* commands, const char* name) = link_("qmp_find_command");
  bool (*argument_)(void* arguments, const char* name,
                    bool otherwise) = link_("qdict_get_try_bool");
  void (*make_error_)(QemuError**, const char* file, int line, const char* function,
                      const char* format, ...) = link_("error_setg_internal");

  QmpHandler* qmp_migrate_ = nullptr;
  std::atomic<bool> stopped_busy_ = false;
  std::atomic<Instant> paused_at_ = kNever;
};

}  // namespace pageferry::qemu
