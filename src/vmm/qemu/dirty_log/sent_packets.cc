#include "vmm/qemu/dirty_log/sent_packets.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <span>

namespace pageferry::qemu {
namespace {

// QEMU's MemoryRegionOps.
struct Handlers {
  uint64_t (*read)(Object* card, uint64_t offset, unsigned bytes);
  void (*write)(Object* card, uint64_t offset, uint64_t value, unsigned bytes);
  uint64_t rest[8];
};

struct Descriptor {
  uint64_t address;
  uint32_t command;
  uint32_t status;

  bool has_buffer() const { return (command & 0x2010'0000) != 0x2000'0000; }
  uint16_t bytes() const { return command & 0xFFFF; }
};

// The card's registers. Those of the second queue follow the first's.
constexpr uint64_t kControl = 0x400, kOldTail = 0x438;
constexpr uint64_t kRingLow = 0x3800, kRingHigh = 0x3804, kRingBytes = 0x3808;
constexpr uint64_t kHead = 0x3810, kTail = 0x3818;
constexpr uint64_t kQueues[] = {0, 0x100};
constexpr uint64_t kRegisterMask = 0x1FFFC;
constexpr size_t kMostInRing = size_t{1} << 16;
// Through two ports, a guest can choose any of them and write it.
constexpr uint64_t kAddressPort = 0, kDataPort = 4;

// QEMU's MemTxAttrs, of which an IOMMU needs none.
constexpr uint64_t kNoAttributes = 0;

// QEMU gives a handler no context of ours. It is used under the big lock.
struct Hook {
  Linker link;
  Object* (*cast)(Object*, const char* type) = link("object_dynamic_cast");
  void** (*child)(Object*, const char* name) = link("object_resolve_path_component");
  void* (*address_space)(Object* card) = link("pci_device_iommu_address_space");
  unsigned (*read)(void* space, uint64_t address, uint64_t attributes, void* into,
                   uint64_t bytes) = link("address_space_read_full");
  void* (*map)(void* space, uint64_t address, uint64_t* bytes, bool to_write,
               uint64_t attributes) = link("address_space_map");
  void (*unmap)(void* space, void* pointer, uint64_t bytes, bool was_written,
                uint64_t used) = link("address_space_unmap");
  MemoryRegion* (*region_at)(void* pointer, uint64_t* offset) = link("memory_region_from_host");
  void (*mark)(MemoryRegion*, uint64_t offset, uint64_t bytes) = link("memory_region_set_dirty");
  const unsigned* users_of_log = link("global_dirty_tracking");

  Handlers registers{}, ports{};  // QEMU's own.
  Handlers our_registers{}, our_ports{};
  bool is_sending = false;
};

Hook& hook() {
  static Hook one;
  return one;
}

// As the card would find them. Returns the rest of `room`.
std::span<Descriptor> read_queue(Object* card, uint64_t queue, uint64_t tail,
                                 std::span<Descriptor> room) {
  auto value_of = [&](uint64_t name) { return hook().registers.read(card, queue + name, 4); };
  uint64_t ring = value_of(kRingHigh) << 32 | value_of(kRingLow);
  uint64_t count = value_of(kRingBytes) / sizeof(Descriptor);
  for (uint64_t at = value_of(kHead); at != tail && tail < count && !room.empty();) {
    hook().read(hook().address_space(card), ring + at * sizeof(Descriptor), kNoAttributes,
                room.data(), sizeof(Descriptor));
    if (room[0].has_buffer()) room = room.subspan(1);
    if (++at >= count) at = 0;
  }
  return room;
}

void mark_buffer(void* space, const Descriptor& sent) {
  for (uint64_t done = 0, bytes = 0; done < sent.bytes(); done += bytes) {
    bytes = sent.bytes() - done;
    void* pointer = hook().map(space, sent.address + done, &bytes, false, kNoAttributes);
    if (pointer == nullptr) return;
    uint64_t offset = 0;
    if (MemoryRegion* region = hook().region_at(pointer, &offset))
      hook().mark(region, offset, bytes);
    hook().unmap(space, pointer, bytes, false, 0);
  }
}

// The descriptors are read first, since the guest may reuse each as soon as it is sent. The marks
// come last, since one that is taken before the card's write would be no use.
void around_write(Object* card, uint64_t name, uint64_t value, auto write) {
  name &= kRegisterMask;
  if (name == kOldTail) name = kTail;
  bool may_send = name == kControl || name == kTail || name == kQueues[1] + kTail;
  if (!may_send || *hook().users_of_log == 0 || std::exchange(hook().is_sending, true))
    return write();
  static std::array<Descriptor, std::size(kQueues) * kMostInRing> waiting;
  std::span<Descriptor> room = waiting;
  for (uint64_t queue : kQueues) {
    if (name == queue + kTail) room = read_queue(card, queue, value % kMostInRing, room);
    if (name == kControl)
      room = read_queue(card, queue, hook().registers.read(card, queue + kTail, 4), room);
  }
  write();
  for (const Descriptor& sent : std::span(waiting).first(waiting.size() - room.size()))
    mark_buffer(hook().address_space(card), sent);
  hook().is_sending = false;
}

void write_register(Object* card, uint64_t name, uint64_t value, unsigned bytes) {
  around_write(card, name, value, [&] { hook().registers.write(card, name, value, bytes); });
}

void write_port(Object* card, uint64_t port, uint64_t value, unsigned bytes) {
  auto write = [&] { hook().ports.write(card, port, value, bytes); };
  if (port != kDataPort) return write();
  around_write(card, hook().ports.read(card, kAddressPort, 4), value, write);
}

// Near its start, a region has its owner, and later its handlers with their context. The card is
// both owner and context.
Result<> stand_ahead(Object* card, const char* region_name, Handlers& own, Handlers& ours,
                     decltype(Handlers::write) write) {
  void** region = hook().child(card, region_name);
  if (region == nullptr) return fail("this QEMU's e1000e has no region {}", region_name);
  auto words = std::span(region, 12) | std::views::reverse;
  auto context = std::ranges::find(words, card);
  if (std::ranges::count(words, card) < 2 || context[1] == card || context[1] == nullptr)
    return fail("this QEMU's e1000e has an unknown layout");
  void*& handlers = context[1];
  if (handlers == &ours) return {};
  if (ours.write == nullptr) {
    own = ours = *static_cast<const Handlers*>(handlers);
    ours.write = write;
  }
  handlers = &ours;
  return {};
}

}  // namespace

Result<> log_sent_packets(Object* device) {
  Hook& all = hook();
  if (all.cast(device, "e1000e") == nullptr) return {};
  PF_TRY(all.link.check());
  PF_TRY(stand_ahead(device, "e1000e-mmio[0]", all.registers, all.our_registers, write_register));
  return stand_ahead(device, "e1000e-io[0]", all.ports, all.our_ports, write_port);
}

}  // namespace pageferry::qemu
