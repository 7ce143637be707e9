#include "vmm/qemu/inventory.h"

#include "vmm/qemu/inspection.h"

namespace pageferry::qemu {
namespace {

std::string entry(const Inventory& inventory, const std::string& thing) {
  auto found = inventory.find(thing);
  return found == inventory.end() ? "" : found->second;
}

// The top image first.
std::string files_of(const Json& image) {
  std::string file = image.value("filename", "");
  if (!image.contains("backing-image")) return file;
  return fmt::format("{} over {}", file, files_of(image["backing-image"]));
}

}  // namespace

Result<Inventory> take_inventory(Monitor& monitor) {
  Inventory inventory;
  for (const Json& disk : PF_TRY(monitor.execute("query-block"))) {
    if (!disk.contains("qdev") || !disk.contains("inserted")) continue;
    std::string name = disk.value("device", "");
    if (name.empty()) name = disk.value("qdev", "");
    inventory["the disk " + name] = files_of(disk["inserted"].at("image"));
  }
  std::map<std::string, int> counts;
  for (const char* path : kDevicePaths) {
    for (const Child& device : PF_TRY(children_of(monitor, path))) ++counts[device.type];
  }
  for (const auto& [type, count] : counts) {
    inventory[fmt::format("the number of {} devices", type)] = std::to_string(count);
  }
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
