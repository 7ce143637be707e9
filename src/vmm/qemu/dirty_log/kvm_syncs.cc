#include "vmm/qemu/dirty_log/kvm_syncs.h"

#include <algorithm>
#include <span>
#include <utility>

namespace pageferry::qemu {
namespace {

// In words of a MemoryListener. After its methods come its name, its address space, and the next
// listener.
constexpr size_t kLogSync = 7, kMostWords = 32;

KvmSyncs* installed = nullptr;  // KVM's listener has no room for a context.

}  // namespace

// The start of QEMU's MemoryRegionSection.
struct KvmSyncs::Section {
  uint64_t size[2];
  MemoryRegion* region;
};

void KvmSyncs::hold(void* listener) {
  if (listener != nullptr && std::exchange(installed, this) == nullptr)
    wrap_listeners_after(static_cast<void**>(listener));
  is_held_ = true;
}

bool KvmSyncs::release() {
  is_held_ = false;
  return std::exchange(has_left_out_, false);
}

void KvmSyncs::wrap_listeners_after(void** listener) {
  std::span words(listener, kMostWords);
  const size_t space = std::ranges::find(words, exported("address_space_memory")) - words.begin();
  if (space <= kLogSync + 1 || space + 1 >= kMostWords) return;
  while ((listener = static_cast<void**>(listener[space + 1])) != nullptr) {
    const auto* text = static_cast<const char*>(listener[space - 1]);
    const std::string_view name = text != nullptr ? text : "";
    if (name != "kvm-memory" && name != "kvm-smram") continue;
    auto*& own = reinterpret_cast<Sync*&>(listener[kLogSync]);
    if (kvms_sync_ == nullptr) kvms_sync_ = own;
    if (own != nullptr && own == kvms_sync_)
      own = [](void* self, Section* section) { installed->sync(self, section); };
  }
}

void KvmSyncs::sync(void* listener, Section* section) {
  if (is_held_ && std::ranges::count(ram_.blocks(), section->region, &Ram::Block::region) > 0) {
    has_left_out_ = true;
  } else {
    kvms_sync_(listener, section);
  }
}

}  // namespace pageferry::qemu
