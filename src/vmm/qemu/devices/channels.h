#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "vmm/qemu/inspect/devices.h"

namespace pageferry::qemu {

// A stopped QEMU still serves its chardevs, and some devices then write guest memory: a virtio
// serial port whose reader catches up, or a USB device whose peer sends data or hangs up. Memory is
// read after the device state has been saved, and would no longer match that. So this holds such
// devices still, from the stop for a save until the VM next starts. It lasts until QEMU exits.
class Channels {
 public:
  // It needs a BigLock.
  Result<> install();
  // Holds them as the VM stops. It needs a BigLock.
  void before_stop();
  // Holds those of a VM that stood still already. It needs a BigLock too.
  void before_save();
  // Whether or not that has worked. What is held stays so.
  void after_save() { is_saving_ = false; }

 private:
  using EventHandler = void(void* context, int event);

  // The start of QEMU's CharBackend, by which a device uses a chardev.
  struct Frontend {
    void* chardev = nullptr;
    EventHandler* on_event = nullptr;
    void* can_read = nullptr;
    void* read = nullptr;
    void* on_change = nullptr;
    void* context = nullptr;
  };

  // The start of QEMU's ObjectProperty.
  struct Property {
    const char* texts[3];
    void* methods[5];
    void* field;
  };

  // The start of GLib's GSource, for a watch on a chardev.
  struct Watch {
    using Callback = int(void* channel, unsigned condition, void* context);
    struct Methods {
      void* counting[2];
      void (*get)(void* closure, Watch*, Callback** callback, void** context);
    };

    void* closure;
    const Methods* methods;
  };

  struct Channel {
    bool is_throttled = false;
    // The rest is for USB devices.
    Frontend original;
    std::optional<int> close;  // The event, if there was one.
    bool has_opened = false;   // And not closed since.
  };

  static void put_off(void* context, int event);
  // Visits those that need holding.
  template <typename Visit>
  void for_each_device(Visit visit) const;
  bool needs_holding(Object* object) const;
  Frontend* frontend_of(Object* device) const;
  bool is_port(Object* device) const { return cast_(device, "virtserialport") != nullptr; }
  void set_handlers(Frontend* frontend, const Frontend& handlers) const;
  void hold(Object* device);
  bool hold_port(Object* port) const;
  void release(Object* device);

  Linker link_;
  void* (*on_change_)(void (*)(void* context, bool running, int state), void* context,
                      int priority) = link_("qemu_add_vm_change_state_handler_prio");
  Object* (*resolve_)(const char* path, bool* ambiguous) = link_("object_resolve_path");
  int (*for_each_below_)(Object*, int (*)(Object*, void* context),
                         void* context) = link_("object_child_foreach_recursive");
  Object* (*cast_)(Object*, const char* type) = link_("object_dynamic_cast");
  Property* (*find_property_)(Object*, const char* name) = link_("object_property_find");
  Frontend* (*find_field_)(Object*, void* field) = link_("object_field_prop_ptr");
  bool (*is_open_)(Frontend*) = link_("qemu_chr_fe_backend_open");
  void (*set_handlers_)(Frontend*, void* can_read, void* read, EventHandler*, void* on_change,
                        void* context, void* loop, bool opens,
                        bool repeats_opened) = link_("qemu_chr_fe_set_handlers_full");
  void (*accept_input_)(Frontend*) = link_("qemu_chr_fe_accept_input");
  void (*throttle_)(Object* port, bool throttled) = link_("virtio_serial_throttle_port");
  Watch* (*find_watch_)(void* loop,
                        void* context) = link_("g_main_context_find_source_by_user_data");
  void (*remove_watch_)(Watch*) = link_("g_source_destroy");

  // Under QEMU's big lock. A device may have been unplugged since, so keys are only compared.
  std::map<Object*, Channel> channels_;
  std::atomic<bool> is_saving_ = false;
};

}  // namespace pageferry::qemu
