#include "vmm/qemu/devices/channels.h"

#include <poll.h>

#include "vmm/qemu/devices/chardev_events.h"
#include "vmm/qemu/inspect/inspection.h"

namespace pageferry::qemu {
namespace {

// QEMU stops things from the highest priority down. A virtio device, which has at least 2, serves
// its queues once more as it stops.
constexpr int kJustAfterDevices = 1;

}  // namespace

template <typename Visit>
void Channels::for_each_device(Visit visit) const {
  auto visit_object = [&](Object* object) {
    if (needs_holding(object)) visit(object);
  };
  auto call = [](Object* object, void* context) {
    (*static_cast<decltype(visit_object)*>(context))(object);
    return 0;
  };
  for (const char* path : kDevicePaths) {
    if (Object* devices = resolve_(path, nullptr)) for_each_below_(devices, call, &visit_object);
  }
}

Result<> Channels::install() {
  PF_TRY(link_.check());
  on_change_(
      [](void* context, bool running, int) {
        auto& self = *static_cast<Channels*>(context);
        if (self.channels_.empty()) return;
        if (running) {
          self.for_each_device([&](Object* device) { self.release(device); });
          self.channels_.clear();
        } else if (self.is_saving_) {
          self.for_each_device([&](Object* device) { self.hold(device); });
        }
      },
      this, kJustAfterDevices);
  return {};
}

void Channels::before_stop() {
  // Nothing may be thrown through QEMU, so the entries are made beforehand.
  size_t count = 0;
  for_each_device([&](Object*) { ++count; });
  std::vector<Object*> devices;
  devices.reserve(count);
  for_each_device([&](Object* device) { devices.push_back(device); });
  for (Object* device : devices) channels_.try_emplace(device);
  is_saving_ = true;
}

void Channels::before_save() {
  for_each_device([this](Object* device) {
    if (!is_port(device)) release(device);  // What an earlier save has put off belongs in this one.
    hold(device);
  });
}

// A console drops what its reader does not take, and so never waits for it.
bool Channels::needs_holding(Object* object) const {
  if (is_port(object)) return cast_(object, "virtconsole") == nullptr;
  bool is_on_usb = cast_(object, "usb-device") != nullptr || cast_(object, "ccid-card") != nullptr;
  return is_on_usb && find_property_(object, "chardev") != nullptr;
}

Channels::Frontend* Channels::frontend_of(Object* device) const {
  return find_field_(device, find_property_(device, "chardev")->field);
}

void Channels::set_handlers(Frontend* frontend, const Frontend& handlers) const {
  set_handlers_(frontend, handlers.can_read, handlers.read, handlers.on_event, handlers.on_change,
                handlers.context, nullptr, false, false);
}

void Channels::hold(Object* device) {
  auto found = channels_.find(device);
  if (found == channels_.end()) return;
  Channel& channel = found->second;
  Frontend* frontend = frontend_of(device);
  if (is_port(device)) {
    channel.is_throttled |= hold_port(device);
  } else if (frontend->on_event != put_off) {
    channel = {.original = *frontend};
    set_handlers(frontend, {.on_event = put_off, .context = &channel});
  }
}

// QEMU itself takes a port's handlers away at a stop, but not its watch for room to write. That may
// also have just fired, and left the writing to a bottom half. A throttled port writes nothing.
bool Channels::hold_port(Object* port) const {
  if (Watch* watch = find_watch_(nullptr, port)) {
    // Only its callback makes the port forget the watch, and so set another when it needs one.
    Watch::Callback* callback = nullptr;
    void* context = nullptr;
    watch->methods->get(watch->closure, watch, &callback, &context);
    callback(nullptr, POLLOUT, context);
    remove_watch_(watch);
  } else if (!is_open_(frontend_of(port))) {
    return false;  // Its release would make it write to nobody, and wait for ever.
  }
  throttle_(port, true);
  return true;
}

void Channels::put_off(void* context, int event) {
  auto& channel = *static_cast<Channel*>(context);
  if (is_close(event)) channel.close = event;
  if (is_close(event) || event == kOpened) channel.has_opened = event == kOpened;
}

void Channels::release(Object* device) {
  auto found = channels_.find(device);
  if (found == channels_.end()) return;
  const Channel& channel = found->second;
  Frontend* frontend = frontend_of(device);
  if (is_port(device)) {
    if (channel.is_throttled) throttle_(device, false);
  } else if (frontend->on_event == put_off) {
    const Frontend& original = channel.original;
    set_handlers(frontend, original);
    if (original.on_event != nullptr) {
      if (channel.close) original.on_event(original.context, *channel.close);
      if (channel.has_opened) original.on_event(original.context, kOpened);
    }
    accept_input_(frontend);
  }
}

}  // namespace pageferry::qemu
