#include "vmm/qemu/dirty_log/log_guard.h"

#include <sys/inotify.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "vmm/qemu/dirty_log/sent_packets.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

// The PrecopyNotifyReason of a migration or snapshot that is about to take the log's marks.
constexpr int kBeforeBitmapSync = 1;

// write() and fallocate() on a backend's file are reported. Stores through a mapping are not.
Result<Fd> watch_files(const Ram& ram) {
  Fd changes(::inotify_init1(IN_CLOEXEC));
  if (!changes) return fail_errno("watching the memory's files");
  for (const pageferry_region& region : ram.regions()) {
    std::string path = fmt::format("/proc/self/fd/{}", region.fd);
    if (::inotify_add_watch(changes.get(), path.c_str(), IN_MODIFY) < 0) {
      return fail_errno("watching a memory backend's file");
    }
  }
  return changes;
}

}  // namespace

Result<> LogGuard::start() {
  PF_TRY(link_.check());
  PF_TRY(devices_.check_all_known());
  for (Object* device : devices_.all()) PF_TRY(log_sent_packets(device));
  Fd changes = PF_TRY(watch_files(ram_));
  if (disable_discards_(true) != 0) return fail("a device needs to discard guest memory");
  file_changes_ = std::move(changes);
  if (listener_.guard == nullptr) add_hooks();
  reason_ = nullptr;
  resets_at_start_ = gate_.resets();
  return {};
}

void LogGuard::stop() {
  if (!file_changes_) return;
  file_changes_ = Fd();
  disable_discards_(false);
}

Result<> LogGuard::check() const {
  // `loadvm` writes memory without a mark, and the reset that it begins with is its only sign.
  if (gate_.resets() != resets_at_start_) return fail("the VM was reset, or a snapshot was loaded");
  if (const char* reason = reason_) return fail("{}", reason);
  int unread = 0;
  if (::ioctl(file_changes_.get(), FIONREAD, &unread) != 0) {
    return fail_errno("watching the memory's files");
  }
  if (unread > 0) return fail("memory was written or discarded through its file");
  return {};
}

void LogGuard::add_hooks() {
  listener_.guard = this;
  // vCPUs may write between QEMU's last read of a KVM slot's log and the slot's removal.
  listener_.region_del = [](Listener* self, Section* section) {
    LogGuard& guard = *self->guard;
    if (std::ranges::count(guard.ram_.blocks(), section->region, &Ram::Block::region) > 0) {
      guard.distrust("a memory slot has changed");
    }
  };
  add_listener_(&listener_, guest_address_space_);

  device_listener_.guard = this;
  device_listener_.realize = [](DeviceListener* self, Object* device) {
    if (!self->guard->devices_.is_known(device) ||
        !catching([&] { return log_sent_packets(device); })) {
      self->guard->distrust("a device was plugged in that is not known to log all that it writes");
    }
  };
  add_device_listener_(&device_listener_);

  // The blocker keeps other migrations out. Should one get past it, no stale byte may arrive.
  notifier_.context = this;
  notifier_.notify = [](Notifier* self, void* step) {
    auto& guard = *static_cast<LogGuard*>(self->context);
    if (*static_cast<int*>(step) == kBeforeBitmapSync && !guard.own_migration_) {
      guard.distrust("another migration or a snapshot has read the log");
    }
    return 0;
  };
  on_migration_step_(&notifier_);
}

void LogGuard::distrust(const char* reason) {
  const char* none = nullptr;
  reason_.compare_exchange_strong(none, reason);
}

}  // namespace pageferry::qemu
