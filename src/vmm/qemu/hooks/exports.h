#pragma once

#include <dlfcn.h>

#include <cstdint>

#include "base/result.h"

// A QEMU that can load modules exports its functions and variables. This is how we reach them.
namespace pageferry::qemu {

// QEMU's own types, which we only point to.
struct QemuError;
struct MemoryRegion;
struct RamBlock;

// QEMU's Notifier and NotifierWithReturn, with room for what a callback needs.
struct Notifier {
  int (*notify)(Notifier* self, void* data) = nullptr;
  void* links[2] = {};
  void* context = nullptr;
};

// Null if QEMU exports no such thing.
template <typename T = void>
T* exported(const char* name) {
  return reinterpret_cast<T*>(::dlsym(RTLD_DEFAULT, name));
}

// Looks up a set of exports, and remembers one that is missing.
class Linker {
 public:
  struct Address {
    void* value;

    template <typename T>
    operator T*() const {  // NOLINT(google-explicit-constructor): the pointer says what it is.
      return reinterpret_cast<T*>(value);
    }
  };

  Address operator()(const char* name, const char* older_name = nullptr) {
    void* address = exported(name);
    if (address == nullptr && older_name != nullptr) address = exported(older_name);
    if (address == nullptr) missing_ = name;
    return {address};
  }

  Result<> check() const {
    if (missing_ == nullptr) return {};
    return fail(Error::Kind::kRefused, "this QEMU does not export {}", missing_);
  }

 private:
  const char* missing_ = nullptr;
};

// What more than one part of the adapter uses.
struct Exports {
  Linker link;
  void (*lock)(const char* file, int line) = link("bql_lock_impl", "qemu_mutex_lock_iothread_impl");
  void (*unlock)() = link("bql_unlock", "qemu_mutex_unlock_iothread");
  void (*rcu_register_thread)() = link("rcu_register_thread");
  void (*rcu_unregister_thread)() = link("rcu_unregister_thread");

  MemoryRegion* (*memory_region_from_host)(void* address,
                                           uint64_t* offset) = link("memory_region_from_host");
  RamBlock* (*ram_block_from_host)(void* address, bool round,
                                   uint64_t* offset) = link("qemu_ram_block_from_host");
  void (*memory_region_ref)(MemoryRegion*) = link("memory_region_ref");
  void (*memory_region_unref)(MemoryRegion*) = link("memory_region_unref");
  bool (*memory_region_is_mapped)(MemoryRegion*) = link("memory_region_is_mapped");
  bool (*ram_is_migratable)(RamBlock*) = link("qemu_ram_is_migratable");
  void* (*object_resolve_path)(const char* path, bool* ambiguous) = link("object_resolve_path");
  char* (*qdev_get_dev_path)(void* device) = link("qdev_get_dev_path");
  void (*g_free)(void* memory) = link("g_free");
  // A bit for each user of QEMU's dirty log.
  const unsigned* global_dirty_tracking = link("global_dirty_tracking");
};

// A thread must do this before it calls into QEMU. It is undone when the thread ends.
inline void register_with_rcu(const Exports& qemu) {
  struct Registration {
    explicit Registration(const Exports& exports) : undo(exports.rcu_unregister_thread) {
      exports.rcu_register_thread();
    }
    ~Registration() { undo(); }
    void (*undo)();
  };
  thread_local Registration registration(qemu);
}

// Holds QEMU's big lock, under which it runs monitor commands and devices. A command that the Gate
// holds back has that lock, so never take it while the gate is shut. Do not use a Monitor under it.
class BigLock {
 public:
  explicit BigLock(const Exports& qemu) : qemu_(qemu) {
    register_with_rcu(qemu_);
    qemu_.lock(__FILE__, __LINE__);
  }
  ~BigLock() { qemu_.unlock(); }
  BigLock(const BigLock&) = delete;
  BigLock& operator=(const BigLock&) = delete;

 private:
  const Exports& qemu_;
};

}  // namespace pageferry::qemu
