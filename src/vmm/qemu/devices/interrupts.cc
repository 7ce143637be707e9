#include "vmm/qemu/devices/interrupts.h"

#include <unistd.h>

#include "vmm/qemu/inspect/inspection.h"

namespace pageferry::qemu {
namespace {

// QEMU stops things from the highest priority down. A virtio device has its depth in the tree of
// buses, which is at least 2. Whatever may read the state of a vCPU has 0.
constexpr int kJustAfterDevices = 1;
constexpr uint16_t kNoVector = 0xffff;

}  // namespace

Result<> Interrupts::install() {
  PF_TRY(link_.check());
  ::sem_init(&answered_, 0, 0);
  on_change_(
      [](void* self, bool running, int) {
        if (!running) static_cast<Interrupts*>(self)->repeat_all();
      },
      this, kJustAfterDevices);
  return {};
}

// In QEMU 7.2 a thread may still be about to set a disk's status register, which repeat() goes by.
// QEMU waits for these threads in the same way, but before it has completed the last requests.
bool Interrupts::await_io_threads() {
  auto await = [](Object* object, void* context) {
    auto& self = *static_cast<Interrupts*>(context);
    if (self.cast_(object, "iothread") == nullptr) return 0;
    auto answer = [](void* asker) { ::sem_post(&static_cast<Interrupts*>(asker)->answered_); };
    self.call_in_(self.loop_of_(object), answer, &self, "pageferry");
    TEMP_FAILURE_RETRY(::sem_wait(&self.answered_));
    self.has_io_thread_ = true;
    return 0;
  };
  has_io_thread_ = false;
  if (Object* objects = resolve_("/objects", nullptr)) for_each_below_(objects, await, this);
  return has_io_thread_;
}

bool Interrupts::is_disk(Object* object) const {
  return cast_(object, "virtio-blk-device") != nullptr ||
         cast_(object, "virtio-scsi-device") != nullptr;
}

void Interrupts::repeat_all() {
  if (!await_io_threads()) return;
  auto visit = [](Object* object, void* self) {
    static_cast<Interrupts*>(self)->repeat(object);
    return 0;
  };
  for (const char* path : kDevicePaths) {
    if (Object* devices = resolve_(path, nullptr)) for_each_below_(devices, visit, this);
  }
}

// A line rises only if the device's status register says that an interrupt is due, so firmware that
// polls gets none. Nothing tells whether a message is due.
void Interrupts::repeat(Object* object) const {
  if (is_disk(object)) update_line_(object);
  if (cast_(object, "virtio-pci") == nullptr || uses_messages_(object) == 0) return;
  Object* disk = child_(object, "virtio-backend");
  if (!is_disk(disk)) return;
  for (int queue = 0, count = queue_count_(disk); queue < count; ++queue) {
    if (uint16_t vector = vector_of_(disk, queue); vector != kNoVector)
      send_message_(object, vector);
  }
}

}  // namespace pageferry::qemu
