#include "base/traits.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <ranges>
#include <vector>

namespace pageferry {
namespace {

using Features = Traits::Features;
using Error::Kind::kRefused;

constexpr std::string_view kCpu = "cpu";
constexpr std::string_view kNative = "cpu-is-native";
constexpr std::string_view kLeftOut = "cpu-left-out";
constexpr std::string_view kHostCpu = "host-cpu";
constexpr std::string_view kObstacle = "=obstacle";
constexpr std::string_view kDoubt = "=doubt";
constexpr std::string_view kPending = "=pending";
constexpr std::string_view kSetting = "=cpu ";
constexpr std::string_view kDisk = "=disk ";
constexpr std::string_view kDiskDetails = "=details-of-disk ";

// So many names fit in a reason, with the advice after them.
constexpr size_t kMostNamed = 10;

// KVM gives a guest these on a host that lacks them.
constexpr std::string_view kEmulatedByKvm[] = {
    "arat", "archcapabilities", "hypervisor", "movbe", "tscadjust", "umip", "x2apic"};

Features words_in(std::string_view text) {
  Features words;
  for (auto word : std::views::split(text, ' ')) {
    if (!word.empty()) words.emplace(word.begin(), word.end());
  }
  return words;
}

// QEMU says "sse4.1" and "sha-ni" where Linux says "sse4_1" and "sha_ni".
std::string letters_of(std::string name) {
  std::erase_if(name, [](char c) { return c == '-' || c == '_' || c == '.'; });
  return name;
}

Features without(const Features& all, const Features& some) {
  Features rest;
  std::ranges::set_difference(all, some, std::inserter(rest, rest.end()));
  return rest;
}

// Those of a VMM's `features` that the source's host has, and the destination's has not.
Features lost_with_the_host(Features features, const Traits& source, const Traits& destination) {
  if (destination.host_cpu.empty()) return {};
  Features lost;
  for (const std::string& flag : without(source.host_cpu, destination.host_cpu))
    lost.insert(letters_of(flag));
  for (std::string_view flag : kEmulatedByKvm) lost.erase(std::string(flag));
  std::erase_if(features,
                [&](const std::string& name) { return !lost.contains(letters_of(name)); });
  return features;
}

Features missing_features(const Traits& source, const Traits& destination) {
  if (source.cpu.empty()) {
    return destination.is_native ? lost_with_the_host(destination.left_out, source, destination)
                                 : Features();
  }
  if (!destination.cpu.empty()) return without(source.cpu, destination.cpu);
  return source.is_native ? lost_with_the_host(source.cpu, source, destination) : Features();
}

std::string list_of(const Features& features) {
  std::string text = fmt::format("{}", fmt::join(features | std::views::take(kMostNamed), ", "));
  if (features.size() <= kMostNamed) return text;
  return fmt::format("{} and {} more", text, features.size() - kMostNamed);
}

Result<> check_things(const Traits& source, const Traits& destination) {
  if (!destination.are_told()) return {};
  // One that differs is more often the cause than one that is absent.
  for (bool must_be_there : {false, true}) {
    for (const auto& [name, value] : source.things) {
      auto there = destination.things.find(name);
      bool is_absent = there == destination.things.end();
      if (is_absent ? !must_be_there : there->second == value) continue;
      return fail(
          kRefused,
          "{} is {} at the source, and {} at the destination. Give the VM the same machine, "
          "devices and firmware files there",
          name, value, is_absent ? "absent" : there->second);
    }
  }
  return {};
}

std::optional<uint64_t> amount_in(std::string_view text) {
  if (text == "true" || text == "false") return text == "true" ? 1 : 0;
  uint64_t number = 0;
  auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

Result<> check_cpu_settings(const Traits& source, const Traits& destination) {
  for (const auto& [name, value] : source.cpu_settings) {
    auto there = destination.cpu_settings.find(name);
    if (there == destination.cpu_settings.end() || there->second == value) continue;
    if (std::optional needed = amount_in(value); needed && amount_in(there->second) > needed)
      continue;
    return fail(kRefused,
                "the vCPUs' {} is {} at the source, and {} at the destination. Choose a host and "
                "a CPU model that give the guest what it has now",
                name, value, there->second);
  }
  return {};
}

}  // namespace

Traits Traits::parse(std::string_view text) {
  Traits traits;
  for (auto letters : std::views::split(text, '\n')) {
    std::string_view line(letters.begin(), letters.end());
    size_t sign = line.find('=', 1);
    if (sign == std::string_view::npos) continue;
    std::string_view name = line.substr(0, sign), value = line.substr(sign + 1);
    if (name == kCpu) {
      traits.cpu = words_in(value);
    } else if (name == kNative) {
      traits.is_native = value == "yes";
    } else if (name == kLeftOut) {
      traits.left_out = words_in(value);
    } else if (name == kHostCpu) {
      traits.host_cpu = words_in(value);
    } else if (name == kObstacle) {
      traits.obstacle = value;
    } else if (name == kDoubt) {
      traits.doubt = value;
    } else if (name == kPending) {
      traits.pending = value;
    } else if (line == kNoLendingLine.substr(1)) {
      traits.forbids_lending = true;
    } else if (name.starts_with(kSetting)) {
      traits.cpu_settings[std::string(name.substr(kSetting.size()))] = value;
    } else if (name.starts_with(kDisk)) {
      if (std::optional disk = DiskTraits::parse(std::string(value)))
        traits.disks[std::string(name.substr(kDisk.size()))] = *disk;
    } else if (name.starts_with(kDiskDetails)) {
      auto disk = traits.disks.find(std::string(name.substr(kDiskDetails.size())));
      if (disk != traits.disks.end()) disk->second.parse_details(std::string(value));
    } else if (!name.starts_with('=')) {
      traits.things[std::string(name)] = value;
    }
  }
  return traits;
}

std::string Traits::text(size_t most) const {
  std::string text;
  auto add = [&](std::string_view name, const std::string& value) {
    std::string line = fmt::format("{}={}", name, value);
    std::ranges::replace(line, '\n', ' ');  // A file's name may have one.
    if (!text.empty()) line.insert(0, 1, '\n');
    const bool fits = !value.empty() && text.size() + line.size() <= most;
    if (fits) text += line;
    return fits;
  };
  add(kCpu, fmt::format("{}", fmt::join(cpu, " ")));
  add(kNative, is_native ? "yes" : "");
  add(kLeftOut, fmt::format("{}", fmt::join(left_out, " ")));
  for (const auto& [name, value] : things) add(name, value);
  add(kObstacle, obstacle);
  add(kDoubt, doubt);
  add(kPending, pending);
  for (const auto& [name, value] : cpu_settings) add(fmt::format("{}{}", kSetting, name), value);
  for (const auto& [name, disk] : disks) {
    const size_t before = text.size();
    add(fmt::format("{}{}", kDisk, name), disk.text());
    // A CD that went without its details would be refused for having other data.
    if (!add(fmt::format("{}{}", kDiskDetails, name), disk.details())) text.resize(before);
  }
  add(kHostCpu, fmt::format("{}", fmt::join(host_cpu, " ")));
  return text;
}

Result<> check_can_run(const Traits& source, const Traits& destination) {
  if (!source.obstacle.empty()) return fail(kRefused, "at the source, {}", source.obstacle);
  if (!destination.obstacle.empty())
    return fail(kRefused, "at the destination, {}", destination.obstacle);
  if (Features missing = missing_features(source, destination); !missing.empty()) {
    return fail(kRefused,
                "the vCPUs at the destination would lack {}, which the guest may be using. Choose "
                "a host that has them, or restart the VM with a CPU model that both hosts have",
                list_of(missing));
  }
  PF_TRY(check_things(source, destination));
  PF_TRY(check_cpu_settings(source, destination));
  for (const auto& [address, disk] : source.disks) {
    auto there = destination.disks.find(address);
    if (there == destination.disks.end() || needs_change_of_cd(disk, there->second)) continue;
    PF_TRY(check_same_disk(disk, there->second));
  }
  return {};
}

}  // namespace pageferry
