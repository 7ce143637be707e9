#include "vmm/qemu/devices/vhost_user_sockets.h"

#include <algorithm>
#include <climits>
#include <memory>
#include <span>

#include "vmm/qemu/devices/chardev_events.h"
#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/inspect/inspection.h"

namespace pageferry::qemu {
namespace {

// QEMU starts things from the lowest priority up, and stops them from the highest down. A virtio
// device has at least 2.
constexpr int kBelowDevices = 1;
constexpr int kAboveDevices = INT_MAX - 1;

// In words of a ChardevClass, which begins with an ObjectClass and a few flags.
constexpr size_t kFirstMethod = 13, kMostWords = 32;

constexpr int kNic = 1;                       // Of QEMU's NetClientDriver.
constexpr unsigned kLogOfMigration = 1 << 0;  // In global_dirty_tracking.

VhostUserSockets* installed = nullptr;  // QEMU gives a method no context.

}  // namespace

// A device's own handler is no place for this, since QEMU sets that anew after each hang-up.
Result<> VhostUserSockets::install(std::function<void()> on_lost_log) {
  PF_TRY(qemu_.link.check());
  PF_TRY(link_.check());
  BigLock lock(qemu_);
  EventMethod** method = PF_TRY(find_event_method());
  on_lost_log_ = std::move(on_lost_log);
  may_have_rings_ = is_running_();
  on_change_([](void*, bool running, int) { installed->may_have_rings_ = running; }, nullptr,
             kBelowDevices);
  on_change_(
      [](void*, bool running, int) {
        if (running) installed->release_connections();
      },
      nullptr, kAboveDevices);
  qemus_method_ = *method;
  installed = this;
  *method = [](Object* socket, int event) {
    VhostUserSockets& self = *installed;
    // Monitors have a thread of their own. A backend's events all come with the big lock.
    if (!self.has_big_lock_() || self.admits(socket, event))
      self.qemus_method_.load()(socket, event);
  };
  return {};
}

// That is ChardevClass::chr_be_event, the one method that sockets inherit from all chardevs.
Result<VhostUserSockets::EventMethod**> VhostUserSockets::find_event_method() const {
  EventMethod **base = class_of_("chardev"), **socket = class_of_("chardev-socket");
  for (size_t word = kFirstMethod; base && socket && word < kMostWords; ++word) {
    if (base[word] != nullptr && base[word] == socket[word]) return &socket[word];
  }
  return fail(Error::Kind::kRefused, "this QEMU's chardevs have an unknown layout");
}

bool VhostUserSockets::admits(Object* socket, int event) {
  if (event != kOpened && !is_close(event)) return true;
  MemoryPatience patience;
  // The disk has never heard of that connection.
  if (is_close(event) && put_off_.erase(socket) > 0) return false;
  if (!may_have_rings_) {
    // A card's rings wait for the VM by themselves.
    if (is_close(event) || !serves_a_device(socket, "vhost-user-blk")) return true;
    put_off_.insert(socket);
    return false;
  }
  // A new connection counts too, since a backend may finish its requests after it has hung up.
  if (*qemu_.global_dirty_tracking != 0 &&
      (serves_a_device(socket, "virtio-device") || serves_a_card(socket))) {
    on_lost_log_();
    if ((*qemu_.global_dirty_tracking & kLogOfMigration) != 0) mark_all_memory();
  }
  return true;
}

void VhostUserSockets::release_connections() {
  if (put_off_.empty()) return;
  MemoryPatience patience;
  for (Object* disk : find_devices("vhost-user-blk")) {
    if (Object* socket = socket_of(disk); put_off_.erase(socket) > 0)
      qemus_method_.load()(socket, kOpened);
  }
  put_off_.clear();
}

std::vector<Object*> VhostUserSockets::find_devices(const char* type) const {
  std::vector<Object*> found;
  for (const char* path : kDevicePaths) {
    if (Object* parent = resolve_(path, nullptr))
      std::ranges::copy(devices_.find(parent, type), std::back_inserter(found));
  }
  return found;
}

Object* VhostUserSockets::socket_of(Object* device) const {
  std::unique_ptr<char, decltype(qemu_.g_free)> id(text_of_(device, "chardev", nullptr),
                                                   qemu_.g_free);
  if (id == nullptr || *id == '\0') return nullptr;
  return resolve_(fmt::format("/chardevs/{}", id.get()).c_str(), nullptr);
}

bool VhostUserSockets::serves_a_device(const Object* socket, const char* type) const {
  return std::ranges::any_of(find_devices(type),
                             [&](Object* device) { return socket_of(device) == socket; });
}

// A netdev is no object, and has no properties. Only vhost-user's state points to a chardev.
bool VhostUserSockets::serves_a_card(const Object* socket) const {
  std::vector<Netdev*> netdevs(list_netdevs_(nullptr, nullptr, kNic, 0));
  list_netdevs_(nullptr, netdevs.data(), kNic, static_cast<int>(netdevs.size()));
  return std::ranges::any_of(netdevs, [&](const Netdev* netdev) {
    std::span words(reinterpret_cast<const void* const*>(netdev),
                    netdev->kind->state_bytes / sizeof(void*));
    return std::ranges::count(words, socket) > 0;
  });
}

// The marks are made as for a device's write. memory_region_set_dirty() would also have TCG stop
// watching the guest's code.
void VhostUserSockets::mark_all_memory() const {
  say("a vhost-user backend has come or gone, so QEMU's migration sends all memory again");
  auto mark = [](RamBlock* block, void*) {
    const VhostUserSockets& self = *installed;
    if (!self.is_shared_(block)) return 0;
    void* start = self.address_of_(block);
    uint64_t offset = 0;
    MemoryRegion* region = self.qemu_.memory_region_from_host(start, &offset);
    if (region == nullptr || self.unplugger_of_(region) != nullptr) return 1;
    self.qemu_.memory_region_ref(region);  // As a mapping would have.
    self.unmap_(self.guest_address_space_, start, self.length_of_(block), true,
                self.length_of_(block));
    return 0;
  };
  if (for_each_block_(mark, nullptr) == 0) return;
  say("that would read memory that virtio-mem has unplugged, so the migration is cancelled");
  cancel_migration_(nullptr);
}

}  // namespace pageferry::qemu
