#include "vmm/libvirt/sharing.h"

#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>
#include <map>

#include "base/units.h"
#include "vmm/qemu/hazards.h"

namespace pageferry::libvirt {
namespace {

constexpr std::string_view kMemfd = "memory-backend-memfd";

// In a directory, QEMU makes a file without a name. Sharing a named file would write to it.
bool is_directory_of_huge_pages(const std::string& path) {
  struct statfs file_system{};
  std::error_code ignored;
  return std::filesystem::is_directory(path, ignored) &&
         ::statfs(path.c_str(), &file_system) == 0 && file_system.f_type == HUGETLBFS_MAGIC;
}

bool rules_pageferry_out(const Json& options) {
  for (const char* key : {"driver", "type", "qom-type"}) {
    std::string type = text_in(options, key);
    if (!type.starts_with("virtio-balloon") && !qemu::check_type(type)) return true;
  }
  return member(options, "discard-data") == true;
}

}  // namespace

bool shares_small_pages() {
  struct statfs file_system{};
  return ::statfs(kSmallPagesFolder, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC &&
         file_system.f_blocks == 0 && ::access(kSmallPagesFolder, W_OK | X_OK) == 0;
}

bool share_backend(Json& object, bool also_small_pages) {
  const std::string type = text_in(object, "qom-type");
  const bool is_shared = object.contains("share") ? object["share"] == true : type == kMemfd;
  if (!type.starts_with("memory-backend-") || is_shared) return true;
  if (type == "memory-backend-ram") {
    if (!also_small_pages) return false;
    // QEMU does not align a memfd, which so never gets transparent huge pages.
    object.update({{"qom-type", "memory-backend-file"},
                   {"mem-path", kSmallPagesFolder},
                   {"align", 2 * kMiB}});
    // Machine types before 4.0 would name a file otherwise in the stream.
    object.emplace("x-use-canonical-path-for-ramblock-id", false);
  } else if (type == kMemfd) {
    if (!also_small_pages && member(object, "hugetlb") != true) return false;
  } else if (!is_directory_of_huge_pages(text_in(object, "mem-path"))) {
    return false;
  }
  object["share"] = true;
  return true;
}

bool share_memory(std::span<std::string> command, bool also_small_pages) {
  std::map<size_t, std::string> changes;
  for (size_t i = 1; i < command.size(); ++i) {
    const std::string& option = command[i - 1];
    if (option != "-object" && option != "-device" && option != "-netdev") continue;
    const Json options = parse(command[i]);
    if (!options.is_object()) continue;
    Json shared = options;
    if (rules_pageferry_out(options) || !share_backend(shared, also_small_pages)) return false;
    if (shared != options) changes[i] = to_line(shared);
  }
  for (auto& [word, text] : changes) command[word] = std::move(text);
  return !changes.empty();
}

}  // namespace pageferry::libvirt
