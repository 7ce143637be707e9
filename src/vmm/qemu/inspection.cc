#include "vmm/qemu/inspection.h"

#include <algorithm>
#include <sstream>

#include "vmm/qemu/hazards.h"

namespace pageferry::qemu {
namespace {

using Error::Kind::kRefused;

Result<> check_children(Monitor& monitor, std::string_view path, bool managed) {
  constexpr std::string_view kChild = "child<";
  for (const Json& property : PF_TRY(monitor.execute("qom-list", {{"path", path}}))) {
    std::string type = property.value("type", "");
    if (!type.starts_with(kChild)) continue;
    type = type.substr(kChild.size(), type.size() - kChild.size() - 1);
    if (managed && type.starts_with("virtio-balloon")) continue;
    PF_TRY(check_type(type));
    if (type != "memory-backend-file") continue;

    std::string id = property.value("name", "");
    Json where = {{"path", fmt::format("{}/{}", path, id)}, {"property", "discard-data"}};
    if (PF_TRY(monitor.execute("qom-get", where)) == true) {
      return fail(kRefused,
                  "the memory backend {} has discard-data=on, so a QEMU that exits would wipe "
                  "memory that is still being sent. Turn it off",
                  id);
    }
  }
  return {};
}

Result<> check_networks(Monitor& monitor) {
  constexpr std::string_view kType = "type=";
  std::istringstream text(PF_TRY(monitor.human("info network")));
  for (std::string field; std::getline(text, field, ',');) {
    if (field.starts_with(kType)) PF_TRY(check_type(field.substr(kType.size())));
  }
  return {};
}

}  // namespace

Result<std::vector<Backend>> inspect(Monitor& monitor, bool managed) {
  for (const char* path : {"/objects", "/machine/peripheral", "/machine/peripheral-anon"}) {
    PF_TRY(check_children(monitor, path, managed));
  }
  PF_TRY(check_networks(monitor));

  std::vector<Backend> backends;
  for (const Json& backend : PF_TRY(monitor.execute("query-memdev"))) {
    backends.push_back({backend.value("id", ""), backend.value("size", uint64_t{0})});
    if (!backend.value("share", false)) {
      return fail(kRefused,
                  "the memory backend {} is private, so the agent cannot reach it. Use {}",
                  backends.back().id,
                  managed ? "<access mode='shared'/> in <memoryBacking>"
                          : "-object memory-backend-memfd,id=ram,size=SIZE,share=on -machine "
                            "memory-backend=ram");
    }
  }
  std::ranges::sort(backends);
  return backends;
}

}  // namespace pageferry::qemu
