#include "vmm/qemu/devices/vhost_user_disks.h"

#include <climits>
#include <memory>
#include <thread>

#include "os/wait.h"
#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/inspect/inspection.h"

namespace pageferry::qemu {
namespace {

// QEMU pauses the vCPUs, and then stops things from the highest priority down. A virtio device has
// its depth in the tree of buses.
constexpr int kBeforeDevices = INT_MAX - 1;

// A move can give up at no cost, and does so within the default of migration.pause_timeout.
constexpr Duration kPatienceOfMove = 4s;
// Any other stop cannot be called off. It has a bound since a backend may drop a request for good.
constexpr Duration kPatienceOfStop = 30s;
constexpr Duration kPollInterval = 100us;

}  // namespace

Result<> VhostUserDisks::install() {
  PF_TRY(qemu_.link.check());
  PF_TRY(link_.check());
  BigLock lock(qemu_);
  on_change_([](void* self, bool running,
                int) { static_cast<VhostUserDisks*>(self)->handle_state_change(running); },
             this, kBeforeDevices);
  return {};
}

Result<> VhostUserDisks::drain_before_stop() {
  const std::vector<Object*> disks = find_disks();
  paused_at_ = kNever;
  if (disks.empty()) return {};
  pause_vcpus_();
  paused_at_ = now();
  Result<> drained = drain(disks, kPatienceOfMove);
  if (!drained) resume_vcpus_();
  return drained;
}

std::optional<Instant> VhostUserDisks::paused_at() const {
  const Instant at = paused_at_;
  return at == kNever ? std::nullopt : std::optional(at);
}

void VhostUserDisks::handle_state_change(bool running) {
  stopped_busy_ = false;
  if (running) return;
  const Result<> drained = catching([this] { return drain(find_disks(), kPatienceOfStop); });
  if (drained) return;
  stopped_busy_ = true;
  say({"the VM stops with requests in flight, since ", drained.error().message});
  cancel_migration_(nullptr);  // If QEMU's own is under way, it would lose those requests.
}

Result<> VhostUserDisks::check_drained() const {
  if (!stopped_busy_) return {};
  return fail(
      "the VM was paused while a vhost-user disk had requests in flight, whose writes to memory "
      "are not logged. Resume it first");
}

// A packed ring has no indices in memory. qemu-storage-daemon does not offer such rings, and QEMU
// clears the property unless the backend does.
std::vector<Object*> VhostUserDisks::find_disks() const {
  std::vector<Object*> disks;
  for (const char* path : kDevicePaths) {
    Object* parent = resolve_(path, nullptr);
    if (parent == nullptr) continue;
    for (Object* disk : devices_.find(parent, "vhost-user-blk")) {
      if (is_connected(disk) && !flag_of_(disk, "packed", nullptr)) disks.push_back(disk);
    }
  }
  return disks;
}

// When a backend hangs up, QEMU takes its requests back, and gives them to the next one.
bool VhostUserDisks::is_connected(Object* disk) const {
  std::unique_ptr<char, decltype(qemu_.g_free)> id(text_of_(disk, "chardev", nullptr),
                                                   qemu_.g_free);
  if (id == nullptr) return true;
  Object* socket = resolve_(fmt::format("/chardevs/{}", id.get()).c_str(), nullptr);
  return socket == nullptr || flag_of_(socket, "connected", nullptr);
}

// QEMU's own position in a queue is unused while the backend has the queue, and is replaced by the
// backend's at the stop. Set to the used index, it has QEMU compare the two rings, also through an
// IOMMU.
Result<> VhostUserDisks::drain(const std::vector<Object*>& disks, Duration patience) const {
  Instant deadline;
  for (std::optional<uint64_t> last_used;; std::this_thread::sleep_for(kPollInterval)) {
    uint64_t used = 0;
    bool is_busy = false;
    for (Object* disk : disks) {
      for (int queue = 0, count = queue_count_(disk); queue < count; ++queue) {
        rewind_to_used_(disk, queue);
        used += position_of_(disk, queue);
        if (is_empty_(queue_of_(disk, queue)) != 0) continue;
        is_busy = true;
        // A vCPU may have been paused between adding a request and telling the backend.
        if (!last_used) kick_(disk, queue);
      }
    }
    if (!is_busy) return {};
    if (std::exchange(last_used, used) != used) deadline = now() + patience;
    if (now() >= deadline) {
      return fail("a vhost-user disk has completed no request for {} s. Check its backend",
                  patience / 1s);
    }
  }
}

}  // namespace pageferry::qemu
