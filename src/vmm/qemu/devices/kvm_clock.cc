#include "vmm/qemu/devices/kvm_clock.h"

#include <linux/kvm.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <utility>

#include "base/units.h"
#include "os/fd.h"
#include "os/wait.h"
#include "vmm/qemu/hooks/descriptions.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

// A vCPU answers at once unless its thread waits for a core, and then the pause is long anyway.
constexpr Duration kPatience = 500ms;

// A VM that waits for longer has been paused on purpose, and QEMU stops the clock of such a VM.
constexpr Duration kMostToMakeUp = 1s;
// As the VM starts, QEMU calls handlers by rising priority. The clock's has 0.
constexpr int kBeforeClock = -1;

// struct kvm_msrs, which C++ cannot give entries.
struct Registers {
  struct Entry {
    uint64_t index;
    uint64_t value = 0;
  };

  uint64_t count = 2;
  // MSR_KVM_WALL_CLOCK_NEW and MSR_KVM_SYSTEM_TIME_NEW. The older pair reads the same.
  std::array<Entry, 2> entries = {Entry{0x4b564d00}, Entry{0x4b564d01}};
};

constexpr auto kGetRegisters = static_cast<int>(_IOWR(0xae, 0x88, uint64_t));  // KVM_GET_MSRS
constexpr uint64_t kPageMask = ~(4 * kKiB - 1);

struct Vcpu;

struct Answers {
  int (*vcpu_ioctl)(Vcpu*, int request, ...) = nullptr;
  std::mutex mutex;
  std::condition_variable changed;
  int count = 0;
  std::set<uint64_t> addresses;
};

// Runs on the vCPU's thread, as the ioctl has to.
void answer(Vcpu* vcpu, std::shared_ptr<Answers>* share) {
  MemoryPatience patience;
  std::unique_ptr<std::shared_ptr<Answers>> owner(share);
  Answers& answers = **share;
  Registers registers;
  answers.vcpu_ioctl(vcpu, kGetRegisters, &registers);
  std::scoped_lock lock(answers.mutex);
  for (auto [index, value] : registers.entries) {
    if (value != 0) answers.addresses.insert(value & kPageMask);
  }
  ++answers.count;
  answers.changed.notify_one();
}

// The start of QEMU's VMStateField.
struct SavedField {
  const char* name;
  size_t words[3];

  // In older QEMUs a hint comes first, which the clock's field lacks.
  size_t offset() const { return words[words[0] == 0 ? 1 : 0]; }
  size_t size() const { return words[words[0] == 0 ? 2 : 1]; }
};

const SavedField* find_clock_field(const void* const* description) {
  const auto* field =
      reinterpret_cast<const SavedField*>(find_named(description, kWordsOfDescription, "clock"));
  if (field == nullptr || field->size() != sizeof(uint64_t)) return nullptr;
  return field->offset() % alignof(uint64_t) == 0 ? field : nullptr;
}

}  // namespace

std::set<uint64_t> kvm_clock_addresses(const Exports& qemu) {
  auto answers = std::make_shared<Answers>();
  Linker link;
  const bool* uses_kvm = link("kvm_allowed");
  Vcpu* (*find_vcpu)(int index) = link("qemu_get_cpu");
  void (*run_on)(Vcpu*, decltype(&answer), void* argument) = link("async_run_on_cpu");
  answers->vcpu_ioctl = link("kvm_vcpu_ioctl");
  if (!link.check() || !*uses_kvm) return {};

  int asked = 0;
  {
    BigLock lock(qemu);
    for (; Vcpu* vcpu = find_vcpu(asked); ++asked) {
      run_on(vcpu, answer, new std::shared_ptr(answers));
    }
  }
  std::unique_lock lock(answers->mutex);
  answers->changed.wait_for(lock, kPatience, [&] { return answers->count == asked; });
  return answers->addresses;
}

// What QEMU's KVMClockState has from that field on.
struct KvmClock::State {
  uint64_t nanoseconds;
  bool is_from_a_stop;   // The VM has run in this QEMU, and has stopped since.
  bool is_from_a_pause;  // That stop was a `stop`, so a save does not read the clock again.
};

void KvmClock::find() {
  state_ = [this]() -> Result<State*> {
    Linker link;
    char* (*resolve)(const char* path, const char* type, bool* ambiguous) =
        link("object_resolve_path_type");
    const void* const* (*describe)(void* device) = link("qdev_get_vmsd");
    PF_TRY(link.check());

    BigLock lock(qemu_);
    char* device = resolve("", "kvmclock", nullptr);
    if (device == nullptr) return nullptr;
    if (const SavedField* field = find_clock_field(describe(device)))
      return reinterpret_cast<State*>(device + field->offset());
    return fail(Error::Kind::kRefused,
                "this QEMU's kvmclock has an unknown layout, so only a running VM can move");
  }();
}

Result<KvmClock::State*> KvmClock::stopped_state() const {
  Linker link;
  bool (*is_running)() = link("runstate_is_running");
  PF_TRY(link.check());
  return is_running() ? nullptr : state_;
}

Result<> KvmClock::keep_loaded() {
  Linker link;
  const bool* uses_kvm = link("kvm_allowed");
  if (uses_kvm == nullptr || !*uses_kvm) return {};
  void** kvm = link("kvm_state");
  int (*vm_ioctl)(void* kvm, unsigned long request, ...) = link("kvm_vm_ioctl");
  PF_TRY(link.check());

  BigLock lock(qemu_);
  const State* clock = PF_TRY(stopped_state());
  if (clock == nullptr || clock->is_from_a_stop) return {};
  kvm_clock_data data{.clock = clock->nanoseconds};
  if (vm_ioctl(*kvm, KVM_SET_CLOCK, &data) == 0) return {};
  return fail_errno("giving KVM the guest's clock");
}

void KvmClock::let_run_until_saved() {
  BigLock lock(qemu_);
  State* clock = stopped_state().value_or(nullptr);
  if (clock != nullptr && clock->is_from_a_stop) clock->is_from_a_pause = false;
}

// A QEMU loads one VM at most, so this adds one handler.
void KvmClock::let_run_since(Instant began) {
  using Handler = void(void* context, bool running, int state);
  auto* add_handler =
      exported<void*(Handler*, void*, int)>("qemu_add_vm_change_state_handler_prio");
  if (add_handler == nullptr || state_.value_or(nullptr) == nullptr) return;
  BigLock lock(qemu_);
  runs_since_ = began;
  add_handler(
      [](void* self, bool running, int) {
        if (running) static_cast<KvmClock*>(self)->handle_start();
      },
      this, kBeforeClock);
}

void KvmClock::handle_start() {
  if (const std::optional<Instant> since = std::exchange(runs_since_, {}))
    (*state_)->nanoseconds += std::min(now() - *since, kMostToMakeUp) / 1ns;
}

}  // namespace pageferry::qemu
