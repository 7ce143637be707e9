#include "vmm/qemu/kvm_clock.h"

#include <sys/ioctl.h>

#include <array>
#include <condition_variable>
#include <memory>
#include <mutex>

#include "base/units.h"
#include "vmm/qemu/safety.h"

namespace pageferry::qemu {
namespace {

// A vCPU answers at once unless its thread waits for a core, and then the pause is long anyway.
constexpr Duration kPatience = 500ms;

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

}  // namespace pageferry::qemu
