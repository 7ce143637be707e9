#include "vmm/qemu/devices/vhost_user_disks.h"

#include <climits>
#include <memory>
#include <thread>

#include "os/wait.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

// QEMU pauses the vCPUs, and then stops things from the highest priority down. A virtio device has
// its depth in the tree of buses.
constexpr int kBeforeDevices = INT_MAX - 1;

// A move can give up at no cost, and does so within the default of migration.pause_timeout.
constexpr Duration kLongestDrainOfMove = 4s;
// Any other stop cannot be called off, and waits while requests complete. It has this bound since a
// backend may drop one for good.
constexpr Duration kPatienceForRequest = 30s;
constexpr Duration kPollInterval = 100us;

VhostUserDisks* installed = nullptr;  // QEMU gives a command no context.

}  // namespace

Result<> VhostUserDisks::install() {
  PF_TRY(qemu_.link.check());
  PF_TRY(link_.check());
  BigLock lock(qemu_);
  installed = this;
  on_change_([](void*, bool running, int state) { installed->handle_state_change(running, state); },
             nullptr, kBeforeDevices);
  if (QmpCommand* command = find_command_(commands_, "migrate"))
    qmp_migrate_ = std::exchange(command->handler, migrate);
  return {};
}

Result<> VhostUserDisks::drain_before_stop() {
  const std::vector<Object*> disks = find_disks();
  paused_at_ = kNever;
  if (disks.empty()) return {};
  stop_clock_();  // As at any stop, or the guest's watchdog would run down.
  pause_vcpus_();
  paused_at_ = now();
  Result<> drained = drain(disks, now() + kLongestDrainOfMove);
  if (drained) return {};
  start_clock_();
  resume_vcpus_();
  return drained;
}

std::optional<Instant> VhostUserDisks::paused_at() const {
  const Instant at = paused_at_;
  return at == kNever ? std::nullopt : std::optional(at);
}

void VhostUserDisks::handle_state_change(bool running, int state) {
  stopped_busy_ = false;
  // After a shutdown the guest waits for nothing, and QEMU has yet to close its other disks.
  if (running || state == number_of_(run_states_, "shutdown", -1, nullptr)) return;
  const Result<> drained = catching([this] { return drain(find_disks(), kNever); });
  if (drained) return;
  stopped_busy_ = true;
  say({"the VM stops with requests in flight, since ", drained.error().message});
  cancel_migration_(nullptr);  // If QEMU's own is under way, it would lose those requests.
}

// A postcopy that was cut has to go on, since its VM has left already.
void VhostUserDisks::migrate(void* arguments, void* answer, QemuError** error) {
  const Result<> drained = catching([] { return installed->check_drained(); });
  if (drained || installed->argument_(arguments, "resume", false))
    return installed->qmp_migrate_(arguments, answer, error);
  installed->make_error_(error, __FILE__, __LINE__, "VhostUserDisks", "pageferry: %s",
                         drained.error().message.c_str());
}

Result<> VhostUserDisks::check_drained() const {
  if (!stopped_busy_) return {};
  return fail(
      "the VM was paused while a vhost-user disk had requests in flight, whose writes to memory "
      "are not logged. Resume it first");
}

// The configuration of virtio-blk begins with the number of sectors. A backend need not tell QEMU
// that its volume has grown, so a destination may find more there, as on any raw disk.
Traits::Disks VhostUserDisks::describe() const {
  Traits::Disks disks;
  for (Object* disk : sockets_.find_devices("vhost-user-blk")) {
    std::unique_ptr<char, decltype(qemu_.g_free)> address(qemu_.qdev_get_dev_path(disk),
                                                          qemu_.g_free);
    if (address == nullptr) continue;
    const uint64_t sectors = uint64_t{read_config_(disk, 4)} << 32 | read_config_(disk, 0);
    disks[address.get()] = {.bytes = sectors * kSectorBytes,
                            .is_raw = true,
                            .images = {{.name = fmt::format("on vhost-user at {}", address.get()),
                                        .is_writable = true}}};
  }
  return disks;
}

// A packed ring has no indices in memory. qemu-storage-daemon does not offer such rings, and QEMU
// clears the property unless the backend does.
std::vector<Object*> VhostUserDisks::find_disks() const {
  std::vector<Object*> disks = sockets_.find_devices("vhost-user-blk");
  std::erase_if(disks, [this](Object* disk) {
    return !is_connected(disk) || flag_of_(disk, "packed", nullptr);
  });
  return disks;
}

// When a backend hangs up, QEMU takes its requests back, and gives them to the next one.
bool VhostUserDisks::is_connected(Object* disk) const {
  Object* socket = sockets_.socket_of(disk);
  return socket == nullptr || flag_of_(socket, "connected", nullptr);
}

// QEMU's own position in a queue is unused while the backend has the queue, and is replaced by the
// backend's at the stop. Set to the used index, it has QEMU compare the two rings, also through an
// IOMMU.
Result<> VhostUserDisks::drain(const std::vector<Object*>& disks, Instant deadline) const {
  Instant last_completion;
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
    if (std::exchange(last_used, used) != used) last_completion = now();
    if (reason_to_exit_() != 0) return fail("QEMU is told to exit while a vhost-user disk is busy");
    if (now() >= deadline) {
      return fail(
          "a vhost-user disk has not completed its requests in {} s. Check its backend and its "
          "quota, or suspend the VM first",
          kLongestDrainOfMove / 1s);
    }
    if (now() >= last_completion + kPatienceForRequest) {
      return fail("a vhost-user disk has completed no request for {} s. Check its backend",
                  kPatienceForRequest / 1s);
    }
  }
}

}  // namespace pageferry::qemu
