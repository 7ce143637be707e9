#pragma once

#include <atomic>
#include <functional>
#include <set>
#include <vector>

#include "vmm/qemu/inspect/devices.h"

namespace pageferry::qemu {

// Follows the connections to vhost-user backends, whichever mover carries the VM. It lasts until
// QEMU exits.
//
// QEMU starts a disk's rings as soon as its backend connects, even in a VM that is stopped, saved
// or still arriving. So such a connection is put off until the VM runs. And when a backend hangs
// up, QEMU frees its log without reading it. So all that the log has said is then void.
class VhostUserSockets {
 public:
  VhostUserSockets(const Exports& qemu, const Devices& devices) : qemu_(qemu), devices_(devices) {}

  // `on_lost_log` is called with the big lock whenever a backend's writes may have gone unlogged.
  Result<> install(std::function<void()> on_lost_log);

  // These two need the big lock. A socket is a chardev, and null for a device without one.
  std::vector<Object*> find_devices(const char* type) const;
  Object* socket_of(Object* device) const;

 private:
  using EventMethod = void(Object* socket, int event);

  // The starts of QEMU's NetClientInfo and NetClientState.
  struct NetdevKind {
    int type;
    size_t state_bytes;
  };

  struct Netdev {
    const NetdevKind* kind;
  };

  Result<EventMethod**> find_event_method() const;
  // Returns whether the socket's user may hear of the event now.
  bool admits(Object* socket, int event);
  void release_connections();
  bool serves_a_device(const Object* socket, const char* type) const;
  bool serves_a_card(const Object* socket) const;
  // Has QEMU's own migration send all shared memory again.
  void mark_all_memory() const;

  const Exports& qemu_;
  const Devices& devices_;
  Linker link_;
  void* (*on_change_)(void (*)(void* context, bool running, int state), void* context,
                      int priority) = link_("qemu_add_vm_change_state_handler_prio");
  bool (*is_running_)() = link_("runstate_is_running");
  bool (*has_big_lock_)() = link_("bql_locked", "qemu_mutex_iothread_locked");
  EventMethod** (*class_of_)(const char* type) = link_("object_class_by_name");
  int (*list_netdevs_)(const char* name, Netdev** found, int except_type,
                       int most) = link_("qemu_find_net_clients_except");
  int (*for_each_block_)(int (*)(RamBlock*, void* context),
                         void* context) = link_("qemu_ram_foreach_block");
  bool (*is_shared_)(RamBlock*) = link_("qemu_ram_is_shared");
  void* (*address_of_)(RamBlock*) = link_("qemu_ram_get_host_addr");
  uint64_t (*length_of_)(RamBlock*) = link_("qemu_ram_get_used_length");
  void* guest_address_space_ = link_("address_space_memory");
  void (*unmap_)(void* space, void* data, uint64_t length, bool writes,
                 uint64_t written) = link_("address_space_unmap");
  void (*cancel_migration_)(QemuError**) = link_("qmp_migrate_cancel");
  void* (*unplugger_of_)(MemoryRegion*) = link_("memory_region_get_ram_discard_manager");
  Object* (*resolve_)(const char* path, bool* ambiguous) = link_("object_resolve_path");
  char* (*text_of_)(Object*, const char* property, QemuError**) = link_("object_property_get_str");

  std::atomic<EventMethod*> qemus_method_ = nullptr;
  // The rest is under QEMU's big lock.
  std::function<void()> on_lost_log_;
  bool may_have_rings_ = false;  // From before the devices start until after they have stopped.
  std::set<Object*> put_off_;    // Sockets that have connected. They are only compared.
};

}  // namespace pageferry::qemu
