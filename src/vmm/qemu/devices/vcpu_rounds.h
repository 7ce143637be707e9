#pragma once

#include <atomic>

#include "vmm/qemu/devices/parked_threads.h"
#include "vmm/qemu/hooks/monitor.h"
#include "vmm/qemu/inspect/devices.h"

namespace pageferry::qemu {

// In a switchover QEMU goes round its vCPUs six times under KVM. Each time it wakes one vCPU's
// thread, and waits for it before it turns to the next. This shortens those rounds, in which QEMU's
// own functions still do all the work:
// - The registers are read, the APICs are set, and the registers are written by all vCPUs at once,
//   each on its own thread, while the thread that wants it keeps the big lock.
// - For a round of one small call each, the vCPUs sleep on, and the waiting thread makes the calls.
// - As they stop and start, the vCPUs spin for the big lock, for 10 ms at most.
// A vCPU whose thread is not parked at that moment is dealt with in QEMU's way.
// See journal/decisions/vcpu-rounds.md. QEMU calls into this, so it lasts until QEMU exits.
class VcpuRounds {
 public:
  VcpuRounds(const Exports& qemu, Monitor& monitor, const Devices& devices)
      : qemu_(qemu), monitor_(monitor), devices_(devices) {}

  // Finds out whether this QEMU is as the hooks expect. It takes the big lock.
  void check();
  // Shortens the rounds from now until the VM next starts. If this QEMU or the operator does not
  // allow that, it says why in QEMU's log, and changes nothing. It takes the big lock.
  void prepare();
  // The running VM is about to be stopped.
  void expect_stop();
  // Whether the stream that QEMU loads is ours.
  void expect_load(bool expected) { expects_load_ = expected; }

 private:
  using Seat = ParkedThreads::Seat;
  using Mark = ParkedThreads::Mark;
  using Step = void(Vcpu*);
  using Wait = void(void* condition, void* mutex, const char* file, int line);
  using Lock = void(void* mutex, const char* file, int line);

  // A part of QEMU's AccelOpsClass.
  struct Operations {
    Step* kick;
    void* is_idle;
    Step *after_reset, *put_registers, *get_registers, *before_load;
  };

  Result<> try_to_check();
  Result<> find_operations();
  Result<> find_apic_loader();
  Result<> find_work_condition();
  Result<> try_to_prepare();
  void add_hooks();
  Vcpu*& current_vcpu() const;

  static void wait_hook(void* condition, void* mutex, const char* file, int line);
  static void lock_hook(void* mutex, const char* file, int line);
  bool is_prepared() const { return std::atomic_ref(*wait_hook_).load() == wait_hook; }
  void handle_state_change(bool running, bool is_first_handler);
  void handle_kick(Vcpu* vcpu);
  void handle_wait(void* condition, void* mutex, const char* file, int line);
  bool park(void* condition, void* mutex, const char* file, int line);
  void spin_for_the_lock();
  void stand_in(bool begins);
  void wake_kicked();
  void do_work_of(Seat& seat);

  void mark_all(Mark mark);
  void get_all_registers();
  void put_registers(Vcpu* vcpu);
  void load_apic(Object* apic);
  static void load_apic_of(Vcpu* vcpu);
  void finish_apics();
  bool is_a_vcpu_next() const;

  Linker link_;
  const bool* uses_kvm_ = link_("kvm_allowed");
  const int* xen_mode_ = link_("xen_mode");
  bool (*has_big_lock_)() = link_("bql_locked", "qemu_mutex_iothread_locked");
  Vcpu* (*find_vcpu_)(int index) = link_("qemu_get_cpu");
  bool (*is_idle_)(Vcpu*) = link_("cpu_thread_is_idle");
  bool (*is_stopped_)(Vcpu*) = link_("cpu_is_stopped");
  void (*run_on_)(Vcpu*, void (*)(Vcpu*, void*), void*) = link_("run_on_cpu");
  Step* kick_ = link_("qemu_cpu_kick");
  Step* signal_thread_ = link_("cpus_kick_thread");
  Step* do_queued_work_ = link_("process_queued_cpu_work");
  Step* after_reset_ = link_("kvm_cpu_synchronize_post_reset");
  Step* put_registers_ = link_("kvm_cpu_synchronize_post_init");
  Step* get_registers_ = link_("kvm_cpu_synchronize_state");
  Step* before_load_ = link_("kvm_cpu_synchronize_pre_loadvm");
  void** (*accelerator_)() = link_("cpus_get_accel");
  // QEMU's lock profiler sets these two as well, whenever it is turned on or off.
  Wait** wait_hook_ = link_("qemu_cond_wait_func");
  Lock** lock_hook_ = link_("bql_mutex_lock_func", "qemu_bql_mutex_lock_func");
  Wait* wait_ = link_("qemu_cond_wait_impl");
  Lock* lock_ = link_("qemu_mutex_lock_impl");
  int (*try_lock_)(void* mutex, const char* file, int line) = link_("qemu_mutex_trylock_impl");
  Lock* unlock_ = link_("qemu_mutex_unlock_impl");
  void** (*find_class_)(const char* name) = link_("object_class_by_name");
  Object* (*machine_)() = link_("qdev_get_machine");
  Object* (*child_)(void* object, const char* name) = link_("object_resolve_path_component");
  void** (*incoming_migration_)() = link_("migration_incoming_get_current");
  int (*peek_)(void* stream, int offset) = link_("qemu_peek_byte");
  void (*on_migration_step_)(Notifier*) = link_("precopy_add_notifier");
  void* (*on_state_change_)(void (*)(void* context, bool running, int state), void* context,
                            int priority) = link_("qemu_add_vm_change_state_handler_prio");

  const Exports& qemu_;
  Monitor& monitor_;
  const Devices& devices_;
  std::atomic<bool> expects_load_ = false;
  std::atomic<Instant> spins_until_;

  // What check() has found.
  Result<> is_allowed_;
  Operations* operations_ = nullptr;
  void (**apic_loader_)(Object*) = nullptr;
  ptrdiff_t current_vcpu_offset_ = 0;
  void* work_condition_ = nullptr;  // On which run_on_cpu() waits,
  void* big_lock_ = nullptr;        // with this.

  // These are set as the hooks are added, which is at the first move.
  ParkedThreads* threads_ = nullptr;
  void (*load_apic_)(Object*) = nullptr;
  Notifier notifier_;

  // The big lock covers these.
  Seat* kicked_ = nullptr;  // It has work, and has been left asleep for now.
  size_t unfinished_apics_ = 0;
};

}  // namespace pageferry::qemu
