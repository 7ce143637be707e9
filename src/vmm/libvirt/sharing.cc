#include "vmm/libvirt/sharing.h"

#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>

#include "base/units.h"
#include "os/fd.h"
#include "vmm/qemu/launch/hazards.h"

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
  return member(options, "discard-data") == true ||
         std::ranges::any_of(std::array{"driver", "type", "qom-type"}, [&](const char* key) {
           const std::string type = text_in(options, key);
           return !type.starts_with("virtio-balloon") && !qemu::check_type(type);
         });
}

// Only a try shows what AppArmor or SELinux allows, and a QEMU that is refused does not start.
bool can_use_folder() {
  struct statfs file_system{};
  if (::statfs(kSmallPagesFolder, &file_system) != 0 || file_system.f_type != TMPFS_MAGIC ||
      file_system.f_blocks != 0)
    return false;
  std::string name = fmt::format("{}/qemu_back_mem.trial.XXXXXX", kSmallPagesFolder);
  const Fd file(::mkstemp(name.data()));
  return file && ::unlink(name.c_str()) == 0;
}

// What cannot be read may be on. A kernel without KSM has no such file.
bool is_ksm_on() {
  constexpr const char* kSwitch = "/sys/kernel/mm/ksm/run";
  int run = 1;
  std::ifstream(kSwitch) >> run;
  return run == 1 && ::access(kSwitch, F_OK) == 0;
}

uint64_t available_memory() {
  std::ifstream in("/proc/meminfo");
  uint64_t kib = 0;
  for (std::string word; in >> word;) {
    if (word == "MemAvailable:" && in >> kib) break;
  }
  return kib * kKiB;
}

Result<> take_small_pages(uint64_t bytes, SmallPages& host) {
  if (!host.has_folder) return fail("QEMU can use no tmpfs at {}", kSmallPagesFolder);
  if (host.runs_ksm) return fail("KSM runs on this host, and would merge no shared memory");
  if (bytes > host.available_bytes) return fail("this host has less memory available than that");
  host.available_bytes -= bytes;
  return {};
}

}  // namespace

SmallPages SmallPages::of_this_host() {
  return {.has_folder = can_use_folder(),
          .runs_ksm = is_ksm_on(),
          .available_bytes = available_memory()};
}

Result<> share_backend(Json& object, SmallPages& host) {
  const std::string type = text_in(object, "qom-type");
  const bool is_shared = object.contains("share") ? object["share"] == true : type == kMemfd;
  if (!type.starts_with("memory-backend-") || is_shared) return {};
  const uint64_t bytes = number_in(object, "size").value_or(UINT64_MAX);
  if (type == "memory-backend-ram") {
    PF_TRY(take_small_pages(bytes, host));
    // QEMU does not align a memfd, which so never gets transparent huge pages.
    object.update({{"qom-type", "memory-backend-file"}, {"mem-path", kSmallPagesFolder}});
    if (bytes % (2 * kMiB) == 0) object["align"] = 2 * kMiB;
    // Machine types before 4.0 would name a file otherwise in the stream.
    object.emplace("x-use-canonical-path-for-ramblock-id", false);
  } else if (type == kMemfd) {
    if (member(object, "hugetlb") != true) PF_TRY(take_small_pages(bytes, host));
  } else if (!is_directory_of_huge_pages(text_in(object, "mem-path"))) {
    return fail("it is a file, to which the guest would then write");
  }
  object["share"] = true;
  return {};
}

Result<bool> share_memory(std::span<std::string> command, SmallPages host) {
  std::map<size_t, Json> objects;
  for (size_t i = 1; i < command.size(); ++i) {
    const std::string& option = command[i - 1];
    if (option == "-machine" && command[i].contains(",mem-merge=off")) host.runs_ksm = false;
    if (option != "-object" && option != "-device" && option != "-netdev") continue;
    Json options = parse(command[i]);
    if (!options.is_object()) continue;
    if (rules_pageferry_out(options)) return false;
    if (option == "-object") objects[i] = std::move(options);
  }
  std::map<size_t, std::string> changes;
  for (const auto& [word, options] : objects) {
    Json shared = options;
    PF_TRY(share_backend(shared, host));
    if (shared != options) changes[word] = to_line(shared);
  }
  for (auto& [word, text] : changes) command[word] = std::move(text);
  return !changes.empty();
}

}  // namespace pageferry::libvirt
