#pragma once

#include <map>
#include <string>
#include <vector>

#include "vmm/qemu/hooks/exports.h"
#include "vmm/qemu/hooks/monitor.h"

// What QEMU's own stream does not check of a destination, and the VM cannot do without.
namespace pageferry::qemu {

// Each thing, such as "the disk vda", and what it is. One that is not there is absent or empty.
using Inventory = std::map<std::string, std::string>;

// A drive that has a device. Its names are those that `query-block` gives, since a destination
// compares them with what an older source has sent.
struct GuestDrive {
  std::string name;                 // "device", which may be empty.
  std::string device;               // "qdev".
  std::vector<std::string> images;  // Each "filename", the top one first. None without a medium.
  uint64_t bytes = 0;
};

// The files behind each disk, its size and its address, and how many devices of each type were
// added to the machine. The totals tell of a destination that has something more. It takes QEMU's
// big lock.
Result<Inventory> take_inventory(const Exports& qemu, Monitor& monitor,
                                 const std::vector<GuestDrive>& drives);

// All that is not as it was, as it is now.
Inventory changes(const Inventory& before, const Inventory& now);

// What may have been changed and changed back, with the destination started in between.
struct Doubts {
  bool addresses;
  bool sizes;
  bool rest;
};

// What a destination has to match.
Inventory demands(const Inventory& at_start, const Inventory& now, Doubts doubts);

Inventory sizes_in(const Inventory& inventory);

// Fails, naming the first difference, unless this destination has all as the source has it.
Result<> check_same(const Inventory& sources, const Inventory& own);

}  // namespace pageferry::qemu
