#include "vmm/qemu/inspect/inventory.h"

#include <fmt/ranges.h>

#include <ranges>

#include "vmm/qemu/inspect/inspection.h"

namespace pageferry::qemu {
namespace {

constexpr std::string_view kDisk = "the disk ";
constexpr std::string_view kAddress = "the guest's address of the disk ";
constexpr std::string_view kSize = "the size of the disk ";
constexpr std::string_view kOver = " over ";

std::string entry(const Inventory& inventory, const std::string& thing) {
  auto found = inventory.find(thing);
  return found == inventory.end() ? "" : found->second;
}

// QEMU names an image by all its options once a job has changed what lies below it. On a long
// chain that name is cut off, so the result serves only for comparing, and is never opened.
std::string file_in(const std::string& name) {
  constexpr std::string_view kOptions = "json:";
  if (!name.starts_with(kOptions)) return name;
  Json node = Json::parse(name.substr(kOptions.size()), nullptr, false);
  while (node.contains("file")) node = Json(node["file"]);
  return node.is_object() ? node.value("filename", name) : name;
}

// The top image first.
std::string files_of(const GuestDrive& drive) {
  return fmt::to_string(fmt::join(drive.images | std::views::transform(file_in), kOver));
}

// QEMU's stream names a device by this, so it would load two disks that have changed places. Empty
// on a bus without addresses, where nothing can be plugged in.
std::string address_of(const Exports& qemu, const std::string& device) {
  std::string path = device.starts_with('/') ? device : "/machine/peripheral/" + device;
  BigLock lock(qemu);
  void* object = qemu.object_resolve_path(path.c_str(), nullptr);
  std::unique_ptr<char, decltype(qemu.g_free)> address(
      object != nullptr ? qemu.qdev_get_dev_path(object) : nullptr, qemu.g_free);
  return address ? address.get() : "";
}

}  // namespace

Result<Inventory> take_inventory(const Exports& qemu, Monitor& monitor,
                                 const std::vector<GuestDrive>& drives) {
  Inventory inventory;
  int disks = 0;
  for (const GuestDrive& drive : drives) {
    const std::string& name = drive.name.empty() ? drive.device : drive.name;
    inventory[fmt::format("{}{}", kAddress, name)] = address_of(qemu, drive.device);
    if (drive.images.empty()) continue;
    inventory[fmt::format("{}{}", kDisk, name)] = files_of(drive);
    // A SCSI disk goes by the size that its image had when QEMU opened it.
    inventory[fmt::format("{}{}", kSize, name)] = std::to_string(drive.bytes);
    ++disks;
  }
  inventory["the total of disks with a medium"] = std::to_string(disks);
  std::map<std::string, int> counts;
  for (const char* path : kDevicePaths) {
    for (const Child& device : PF_TRY(children_of(monitor, path))) ++counts[device.type];
  }
  int total = 0;
  for (const auto& [type, count] : counts) {
    total += count;
    inventory[fmt::format("the number of {} devices", type)] = std::to_string(count);
  }
  inventory["the total of devices"] = std::to_string(total);
  return inventory;
}

Inventory changes(const Inventory& before, const Inventory& now) {
  Inventory changed;
  for (const Inventory* either : {&before, &now}) {
    for (const auto& [thing, _] : *either) {
      if (entry(before, thing) != entry(now, thing)) changed[thing] = entry(now, thing);
    }
  }
  return changed;
}

Inventory demands(const Inventory& at_start, const Inventory& now, Doubts doubts) {
  Inventory needs = changes(at_start, now);
  for (const auto& [thing, what] : now) {
    if (thing.starts_with(kAddress) ? doubts.addresses
        : thing.starts_with(kSize)  ? doubts.sizes
                                    : doubts.rest)
      needs[thing] = what;
  }
  return needs;
}

Inventory sizes_in(const Inventory& inventory) {
  Inventory sizes = inventory;
  std::erase_if(sizes, [](const auto& each) { return !each.first.starts_with(kSize); });
  return sizes;
}

Result<> check_same(const Inventory& sources, const Inventory& own) {
  auto shown = [](const std::string& text) { return text.empty() ? "none" : text; };
  for (const auto& [thing, wanted] : sources) {
    if (entry(own, thing) == wanted) continue;
    return fail(Error::Kind::kRefused,
                "{} is {} at the source, and {} here. Give this host the command line that "
                "describes the VM as it is now",
                thing, shown(wanted), shown(entry(own, thing)));
  }
  return {};
}

}  // namespace pageferry::qemu
