#include "vmm/qemu/rbd/paths.h"

#include "vmm/qemu/hooks/monitor.h"

namespace pageferry::qemu {

std::string rbd_path(const std::string& pool, const std::string& space, const std::string& image) {
  return fmt::format("rbd:{}/{}{}{}", pool, space, space.empty() ? "" : "/", image);
}

std::string path_for_fence(const std::string& name) {
  constexpr std::string_view kOptions = "json:";
  if (!name.starts_with(kOptions)) return name;
  const Json options = Json::parse(name.substr(kOptions.size()), nullptr, false);
  if (!options.is_object()) return name;
  const std::string driver = options.value("driver", "");
  if (driver != "rbd") return options.value("filename", driver + ":");
  const std::string path = rbd_path(options.value("pool", ""), options.value("namespace", ""),
                                    options.value("image", ""));
  return options.contains("snapshot") ? path + "@" + options.value("snapshot", "") : path;
}

}  // namespace pageferry::qemu
