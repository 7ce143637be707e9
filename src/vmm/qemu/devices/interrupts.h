#pragma once

#include <semaphore.h>

#include "vmm/qemu/inspect/devices.h"

namespace pageferry::qemu {

// QEMU can lose the interrupt for the last requests that a disk's I/O thread completes as the VM
// stops, and the guest then waits for those for ever. So whenever a VM with an I/O thread stops,
// this has its virtio disks interrupt it once more, which virtio allows. It lasts until QEMU exits.
class Interrupts {
 public:
  // It needs a BigLock.
  Result<> install();

 private:
  // Returns whether there is any.
  bool await_io_threads();
  bool is_disk(Object* object) const;
  void repeat_all();
  void repeat(Object* object) const;

  Linker link_;
  void* (*on_change_)(void (*)(void* context, bool running, int state), void* context,
                      int priority) = link_("qemu_add_vm_change_state_handler_prio");
  Object* (*resolve_)(const char* path, bool* ambiguous) = link_("object_resolve_path");
  Object* (*child_)(Object*, const char* name) = link_("object_resolve_path_component");
  int (*for_each_below_)(Object*, int (*)(Object*, void* context),
                         void* context) = link_("object_child_foreach_recursive");
  Object* (*cast_)(Object*, const char* type) = link_("object_dynamic_cast");
  void (*update_line_)(Object* disk) = link_("virtio_update_irq");
  int (*queue_count_)(Object* disk) = link_("virtio_get_num_queues");
  uint16_t (*vector_of_)(Object* disk, int queue) = link_("virtio_queue_vector");
  int (*uses_messages_)(Object* function) = link_("msix_enabled");
  void (*send_message_)(Object* function, unsigned vector) = link_("msix_notify");
  void* (*loop_of_)(Object* thread) = link_("iothread_get_aio_context");
  void (*call_in_)(void* loop, void (*)(void* context), void* context,
                   const char* name) = link_("aio_bh_schedule_oneshot_full");

  sem_t answered_;
  bool has_io_thread_ = false;
};

}  // namespace pageferry::qemu
