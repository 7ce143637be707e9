#pragma once

#include <optional>
#include <span>
#include <vector>

#include "pageferry.h"
#include "vmm/qemu/hooks/exports.h"
#include "vmm/qemu/inspect/inspection.h"
#include "vmm/qemu/inspect/inventory.h"

namespace pageferry::qemu {

// A place in guest memory, in terms that hold on both hosts.
struct Spot {
  uint64_t region = 0;
  uint64_t offset = 0;

  auto operator<=>(const Spot&) const = default;
};

// Where QEMU, which is this process, has mapped its memory backends.
class Ram {
 public:
  // A backend, as QEMU's functions know it. Until release() it is not freed, even if it is
  // unplugged.
  struct Block {
    MemoryRegion* region;
    RamBlock* block;
  };

  // Also locks each backend's file for as long as QEMU has it. An incoming VM empties its files, so
  // two VMs must never share one.
  static Result<Ram> find(const Exports& qemu, Monitor& monitor, std::span<const Backend> backends);

  // Leaves this empty. Nothing may use the backends any more.
  void release(const Exports& qemu);

  std::span<const pageferry_region> regions() const { return regions_; }
  // In the same order.
  std::span<const Block> blocks() const { return blocks_; }
  // Each backend's name, size and place in the guest.
  const Inventory& inventory() const { return inventory_; }

  // False if a backend has been unplugged, even if another has taken its name and its place.
  bool is_plugged_in(const Exports& qemu) const;

  // The start of the page behind a guest-physical address, if that is in a backend.
  Result<std::optional<Spot>> page_at(Monitor& monitor, uint64_t guest_address) const;

  // An arrival leaves holes in small pages where the VM has zeros. This fills those of the backends
  // that have `prealloc=on`, on a thread of its own.
  Result<> allocate_again() const;

  // Null if there is no such spot.
  const char* address_of(Spot spot) const;

 private:
  std::vector<pageferry_region> regions_;
  std::vector<Block> blocks_;
  std::vector<uint64_t> page_bytes_;
  std::vector<pageferry_region> preallocated_;
  Inventory inventory_;
};

}  // namespace pageferry::qemu
