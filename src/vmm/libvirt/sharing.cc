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
#include <ranges>
#include <set>

#include "base/units.h"
#include "os/fd.h"
#include "vmm/qemu/launch/hazards.h"

namespace pageferry::libvirt {
namespace {

constexpr std::string_view kAnonymous = "memory-backend-ram";
constexpr std::string_view kMemfd = "memory-backend-memfd";
// Of anonymous memory in QEMU. It also decides which DIMMs fit, and where the guest finds them.
constexpr uint64_t kAlignment = 2 * kMiB;

// Each value of an option that is in JSON, by its place on the command line.
std::map<size_t, Json> options_of(std::span<const std::string> command, std::string_view option) {
  std::map<size_t, Json> values;
  for (size_t i = 1; i < command.size(); ++i) {
    if (command[i - 1] != option) continue;
    if (Json value = parse(command[i]); value.is_object()) values[i] = std::move(value);
  }
  return values;
}

// Machine types before 4.0 would name the new type's memory otherwise in the stream.
void change_type(Json& backend, std::string_view type) {
  backend["qom-type"] = type;
  backend.emplace("x-use-canonical-path-for-ramblock-id", false);
}

// In a directory, QEMU makes a file without a name. Sharing a named file would write to it.
bool is_directory_of_huge_pages(const std::string& path) {
  struct statfs file_system{};
  std::error_code ignored;
  return std::filesystem::is_directory(path, ignored) &&
         ::statfs(path.c_str(), &file_system) == 0 && file_system.f_type == HUGETLBFS_MAGIC;
}

bool rules_pageferry_out(const Json& options) {
  return std::ranges::any_of(std::array{"driver", "type", "qom-type"}, [&](const char* key) {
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

// What cannot be read may be strict.
bool is_overcommit_forbidden() {
  constexpr int kNever = 2;
  int mode = kNever;
  std::ifstream("/proc/sys/vm/overcommit_memory") >> mode;
  return mode == kNever;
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
  if (!host.has_folder)
    return fail("this host does not share small pages: QEMU can use no tmpfs at {}",
                kSmallPagesFolder);
  if (host.runs_ksm) return fail("KSM runs on this host, and would merge no shared memory");
  if (host.forbids_overcommit)
    return fail("vm.overcommit_memory is 2, and shared memory would not be reserved");
  if (host.loads_snapshot) return fail("loading the snapshot would allocate all of it");
  if (bytes > host.available_bytes) return fail("this host has less memory available than that");
  host.available_bytes -= bytes;
  return {};
}

}  // namespace

SmallPages SmallPages::of_this_host() {
  return {.has_folder = can_use_folder(),
          .runs_ksm = is_ksm_on(),
          .forbids_overcommit = is_overcommit_forbidden(),
          .available_bytes = available_memory()};
}

Result<bool> share_backend(Json& object, SmallPages& host) {
  const std::string type = text_in(object, "qom-type");
  const bool is_shared = object.contains("share") ? object["share"] == true : type == kMemfd;
  if (!type.starts_with("memory-backend-") || is_shared) return false;
  // libvirt plugs a backend in before its device, and asks this for virtio-mem alone. On shared
  // memory that device would offer the guest a feature which it lacks on private memory.
  if (member(object, "reserve") == false) return fail("it is for virtio-mem");
  if (member(object, "discard-data") == true) return fail("QEMU is to discard it");
  const uint64_t bytes = number_in(object, "size").value_or(UINT64_MAX);
  if (type == kAnonymous) {
    PF_TRY(take_small_pages(bytes, host));
    // QEMU does not align a memfd, which so never gets transparent huge pages.
    change_type(object, "memory-backend-file");
    object.update({{"mem-path", kSmallPagesFolder}, {"align", kAlignment}});
  } else if (type == kMemfd) {
    if (member(object, "hugetlb") != true) PF_TRY(take_small_pages(bytes, host));
  } else if (!is_directory_of_huge_pages(text_in(object, "mem-path"))) {
    return fail("it is a file, to which the guest would then write");
  }
  object["share"] = true;
  return true;
}

Result<std::vector<std::string>> share_memory(std::span<std::string> command, SmallPages host) {
  std::vector<std::string> ids;
  for (const char* option : {"-object", "-device", "-netdev"}) {
    if (std::ranges::any_of(options_of(command, option) | std::views::values, rules_pageferry_out))
      return ids;
  }
  for (size_t i = 1; i < command.size(); ++i) {
    if (command[i - 1] == "-machine" && command[i].contains(",mem-merge=off"))
      host.runs_ksm = false;
    if (command[i - 1] == "-loadvm") host.loads_snapshot = true;
  }
  std::map<size_t, std::string> changes;
  for (auto& [word, object] : options_of(command, "-object")) {
    if (!PF_TRY(share_backend(object, host))) continue;
    changes[word] = to_line(object);
    ids.push_back(text_in(object, "id"));
  }
  for (auto& [word, text] : changes) command[word] = std::move(text);
  return ids;
}

void admit_odd_dimms(std::span<std::string> command) {
  std::set<std::string> of_dimms;
  for (const auto& [word, device] : options_of(command, "-device")) {
    if (text_in(device, "driver") == "pc-dimm") of_dimms.insert(text_in(device, "memdev"));
  }
  for (auto& [word, object] : options_of(command, "-object")) {
    if (text_in(object, "qom-type") != kAnonymous || !of_dimms.contains(text_in(object, "id")) ||
        number_in(object, "size").value_or(0) % kAlignment == 0)
      continue;
    change_type(object, kMemfd);
    object["share"] = true;
    command[word] = to_line(object);
  }
}

}  // namespace pageferry::libvirt
