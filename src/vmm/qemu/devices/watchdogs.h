#pragma once

#include <atomic>
#include <vector>

#include "vmm/qemu/inspect/devices.h"

namespace pageferry::qemu {

// A guest whose vCPUs wait for memory cannot serve its watchdog, which would reset or end it. So
// while memory is missing, this keeps the time that each watchdog has left from running down. It
// lasts until QEMU exits.
class Watchdogs {
 public:
  explicit Watchdogs(const Devices& devices) : devices_(devices) {}

  // These two need a BigLock.
  Result<> install();
  void find();
  // From the VM's next start on, those that were found are held, until release().
  void hold() { are_held_ = true; }
  void release() { are_held_ = false; }

 private:
  // QEMU's QEMUTimer, with room to spare.
  struct Timer {
    int64_t deadline_ns;
    void* list;
    void* callback;
    void* context;
    Timer* next;
    void* rest[4];
  };

  bool is_a_watchdogs(const Timer& timer) const;
  void put_off();

  Linker link_;
  void* (*on_change_)(void (*)(void* context, bool running, int state),
                      void* context) = link_("qemu_add_vm_change_state_handler");
  void (*make_timer_)(Timer*, void* lists, int clock, int scale, int attributes,
                      void (*)(void* context), void* context) = link_("timer_init_full");
  void (*set_timer_)(Timer*, int64_t deadline_ns) = link_("timer_mod_ns");
  void (*end_timer_)(Timer*) = link_("timer_del");
  int64_t (*read_clock_)(int clock) = link_("qemu_clock_get_ns");
  Object* (*root_)() = link_("object_get_root");
  Object* (*child_)(Object*, const char* name) = link_("object_resolve_path_component");

  const Devices& devices_;
  std::atomic<bool> are_held_ = false;
  // The rest is under QEMU's big lock. A device may have been unplugged, so these are only
  // compared.
  std::vector<Object*> cards_;
  std::vector<Object*> chipset_ports_;
  Timer tick_{};
  int64_t last_tick_ns_ = 0;
};

}  // namespace pageferry::qemu
