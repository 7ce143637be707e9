#include "guest/workload.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <nlohmann/json.hpp>
#include <ranges>

#include "guest/names.h"

namespace pageferry::guest {
namespace {

using nlohmann::json;

constexpr std::array kPatterns = {"uniform", "zipf", "sequential", "distinct"};
constexpr std::array kActives = {"always", "before_switchover", "after_switchover"};
constexpr size_t kMaxVcpus = 4096;

Result<> require(bool holds, std::string_view rule) {
  if (!holds) return fail(Error::Kind::kInvalid, "reading the VM: {}", rule);
  return {};
}

// A key that is null counts as missing.
template <typename T>
T get(const json& object, const char* key, T otherwise) {
  return object.contains(key) && !object[key].is_null() ? object[key].get<T>() : otherwise;
}

Result<uint64_t> get_size(const json& object, const char* key, uint64_t otherwise) {
  if (object.contains(key) && object[key].is_string()) {
    return parse_size(object[key].get<std::string>());
  }
  return get(object, key, otherwise);
}

Result<> validate(const Group& group, uint64_t memory_bytes) {
  uint64_t record = group.record_bytes;
  PF_TRY(require(group.vcpus >= 1 && group.vcpus <= kMaxVcpus, "vcpus must be 1 to 4096"));
  PF_TRY(require(std::has_single_bit(record) && record >= 64 && record <= 2 * kMiB,
                 "record must be a power of two from 64B to 2MiB"));
  PF_TRY(require(record <= memory_bytes, "record must fit in memory"));
  PF_TRY(
      require(0 <= group.range_begin && group.range_begin < group.range_end && group.range_end <= 1,
              "range must be two rising fractions"));
  PF_TRY(require(group.theta > 0 && group.theta < 1, "theta must be above 0 and below 1"));
  PF_TRY(require(group.touches >= 1, "touches must be at least 1"));
  return require(group.ops_per_s >= 0 && group.burst_every >= 0s && group.shift_every >= 0s,
                 "ops_per_s, burst_every_ms and shift_every_ms must not be negative");
}

Result<> validate_ballast(const Workload& workload) {
  if (workload.ballast_bytes == 0) return {};
  uint64_t page_bytes = workload.regions.front().page_bytes;
  return require(workload.regions.size() == 1 && page_bytes > 4 * kKiB &&
                     workload.ballast_bytes % page_bytes == 0,
                 "ballast must be whole huge pages, beside one region of memory");
}

Result<Group> parse_group(const json& object, size_t index) {
  Group group;
  group.name = get(object, "name", fmt::format("group{}", index));
  group.vcpus = get(object, "vcpus", group.vcpus);
  std::tie(group.range_begin, group.range_end) = get(object, "range", std::pair(0.0, 1.0));
  group.record_bytes = PF_TRY(get_size(object, "record", group.record_bytes));
  group.pattern = PF_TRY(
      parse_name<Group::Pattern>(get<std::string>(object, "pattern", kPatterns[0]), kPatterns));
  group.theta = get(object, "theta", group.theta);
  group.cluster_bytes = PF_TRY(get_size(object, "cluster", group.cluster_bytes));
  group.shift_every = from_seconds(get(object, "shift_every_ms", 0.0) / 1e3);
  group.touches = get(object, "touches", group.touches);
  group.write_fraction = get(object, "write_fraction", group.write_fraction);
  group.ops_per_s = get(object, "ops_per_s", group.ops_per_s);
  group.burst_every = from_seconds(get(object, "burst_every_ms", 0.0) / 1e3);
  group.active =
      PF_TRY(parse_name<Group::Active>(get<std::string>(object, "phase", kActives[0]), kActives));
  return group;
}

Result<std::vector<RegionShape>> parse_regions(std::string_view text) {
  std::vector<RegionShape> regions;
  for (auto part : std::views::split(text, ',')) {
    std::string_view region(part.begin(), part.end());
    size_t colon = region.find(':');
    PF_TRY(require(colon != region.npos, "regions must look like 64MiB:2MiB,16MiB:4KiB"));
    uint64_t bytes = PF_TRY(parse_bytes(region.substr(0, colon)));
    uint64_t page_bytes = PF_TRY(parse_bytes(region.substr(colon + 1)));
    regions.push_back({bytes, page_bytes});
  }
  return regions;
}

Result<Workload> parse_vm(const json& vm, std::string_view regions, uint64_t seed) {
  PF_TRY(require(vm.is_object(), "it must be a JSON object"));
  Workload workload{.seed = seed, .regions = PF_TRY(parse_regions(regions))};
  if (workload.regions.empty()) {
    uint64_t bytes = PF_TRY(get_size(vm, "memory", 0));
    uint64_t page_bytes = PF_TRY(get_size(vm, "page_size", 0));
    workload.regions.push_back({bytes, page_bytes});
  }
  PF_TRY(validate_shapes(workload.regions));
  workload.ballast_bytes = PF_TRY(get_size(vm, "ballast", 0));
  PF_TRY(validate_ballast(workload));
  workload.lend_pages = get(vm, "lend_pages", false);
  workload.dirty_log = get(vm, "dirty_log", false);
  workload.log_starts_empty = get(vm, "log_starts_empty", false);
  workload.trap = from_seconds(get(vm, "trap_us", to_seconds(workload.trap) * 1e6) / 1e6);
  PF_TRY(require(workload.trap >= 0s, "trap_us must not be negative"));
  constexpr std::array kThrottlingNames = {"none", "writers", "all_vcpus"};
  workload.throttling =
      PF_TRY(parse_name<Throttling>(get<std::string>(vm, "throttle", "writers"), kThrottlingNames));
  workload.zero_fraction = get(vm, "zero_fraction", 0.0);
  PF_TRY(require(workload.zero_fraction >= 0 && workload.zero_fraction <= 1,
                 "zero_fraction must be 0 to 1"));
  for (const json& object : get(vm, "groups", json::array())) {
    workload.groups.push_back(PF_TRY(parse_group(object, workload.groups.size())));
    PF_TRY(validate(workload.groups.back(), workload.memory_bytes()));
  }
  return workload;
}

}  // namespace

uint64_t Workload::memory_bytes() const {
  uint64_t bytes = 0;
  for (const RegionShape& region : regions) bytes += region.bytes;
  return bytes;
}

uint64_t Workload::largest_page_bytes() const {
  return std::ranges::max(regions, {}, &RegionShape::page_bytes).page_bytes;
}

size_t Workload::vcpus() const {
  size_t count = 0;
  for (const Group& group : groups) count += group.vcpus;
  return count;
}

uint64_t Workload::unit_bytes() const {
  uint64_t bytes = 4 * kKiB;
  for (const Group& group : groups) bytes = std::min(bytes, group.record_bytes);
  return bytes;
}

Result<Workload> parse_workload(std::string_view text, std::string_view regions, uint64_t seed) {
  try {
    return parse_vm(json::parse(text), regions, seed);
  } catch (const json::exception& error) {
    return fail(Error::Kind::kInvalid, "reading the VM: {}", error.what());
  }
}

Result<uint64_t> parse_bytes(std::string_view text) {
  uint64_t bytes = 0;
  auto [end, error] = std::from_chars(text.begin(), text.end(), bytes);
  if (error == std::errc() && end == text.end()) return bytes;
  return parse_size(text);
}

}  // namespace pageferry::guest
