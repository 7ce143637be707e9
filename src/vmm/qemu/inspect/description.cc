#include "vmm/qemu/inspect/description.h"

#include <fnmatch.h>

#include <algorithm>

#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

// No guest misses these. The first two follow from the topology, and only newer QEMUs show them.
// The next two say that a CPU has a flaw. No CPU ever had the last, which only TCG once offered.
constexpr std::string_view kNeedless[] = {"ht", "cmp-legacy", "rsba", "rrsba", "pcommit"};

// Each other property of a vCPU is compared. These are patterns for fnmatch().
// clang-format off
constexpr const char* kUncompared[] = {
    // Other names of features.
    "*_*", "ffxsr", "i64", "pclmuldq", "sse3", "sse4-?", "xd",
    // How QEMU chose or checks what the vCPU has. The outcome is compared.
    "check", "*enforce*", "full-cpuid-auto-level", "host-phys-bits*", "hv-passthrough",
    "migratable", "min-*level*", "type",
    // Its place in the machine, and what the machine type sets.
    "*-id", "hotplug*", "legacy-*", "realized", "start-powered-off", "x-*",
    // What a guest only shows, or tunes itself by. A richer CPU differs in these.
    "family", "model", "stepping", "ucode-rev", "host-cache-info", "l3-cache", "hv-spinlocks",
    "hv-version-id-*",
    // QEMU's stream has it. QEMU sets it at the destination, and refuses another that was asked for.
    "tsc-frequency"};
// clang-format on

Result<Json> property(Monitor& monitor, const std::string& path, std::string_view name) {
  return monitor.execute("qom-get", {{"path", path}, {"property", name}});
}

// The model "base" has every feature that this QEMU knows of, each under one name, and turned off.
Result<Traits::Features> known_features(Monitor& monitor) {
  Json base = PF_TRY(monitor.execute("query-cpu-model-expansion",
                                     {{"type", "static"}, {"model", {{"name", "base"}}}}));
  Traits::Features names;
  for (const auto& [name, value] : base.at("model").at("props").items()) {
    if (value.is_boolean()) names.insert(name);
  }
  return names;
}

bool is_setting(const std::string& name, std::string_view type) {
  auto matches = [&](const char* pattern) { return ::fnmatch(pattern, name.c_str(), 0) == 0; };
  bool is_plain = type == "bool" || type == "str" || type == "string" || type == "OnOffAuto" ||
                  type.starts_with("int") || type.starts_with("uint");
  return is_plain && std::ranges::none_of(kUncompared, matches);
}

// Features are read from the vCPU, since QEMU only warns when it leaves a model's features out.
// There are hundreds, and the monitor would take a round trip for each.
Result<> read_vcpu(const Exports& qemu, Monitor& monitor, const std::string& path, Traits& traits) {
  Linker link;
  char* (*print)(void* object, const char* name, bool human, QemuError**) =
      link("object_property_print");
  PF_TRY(link.check());
  Traits::Features features = PF_TRY(known_features(monitor));
  Json properties = PF_TRY(monitor.execute("qom-list", {{"path", path}}));
  BigLock lock(qemu);
  void* vcpu = qemu.object_resolve_path(path.c_str(), nullptr);
  if (vcpu == nullptr) return fail("QEMU's first vCPU has gone");
  for (const Json& one : properties) {
    std::string name = one.value("name", "");
    bool is_feature = features.contains(name);
    if (is_feature ? std::ranges::count(kNeedless, name) != 0
                   : !is_setting(name, one.value("type", "")))
      continue;
    std::unique_ptr<char, decltype(qemu.g_free)> text(print(vcpu, name.c_str(), false, nullptr),
                                                      qemu.g_free);
    if (!text) return fail("QEMU does not tell its vCPUs' {}", name);
    std::string_view value = text.get();
    if (is_feature) {
      if (value == "true") traits.cpu.insert(name);
    } else if (name != "guest-phys-bits" || value != "0") {  // That stands for `phys-bits`.
      traits.cpu_settings[name] = value;
    }
  }
  return {};
}

}  // namespace

Result<Traits> describe_machine(const Exports& qemu, Monitor& monitor) {
  Traits traits;
  std::string type = PF_TRY(property(monitor, "/machine", "type"));
  traits.things["the machine type"] = type.substr(0, type.rfind("-machine"));

  Json vcpus = PF_TRY(monitor.execute("query-cpus-fast"));
  if (vcpus.empty() || vcpus[0].value("target", "") != "x86_64") return traits;
  std::string path = vcpus[0].value("qom-path", "");
  PF_TRY(read_vcpu(qemu, monitor, path, traits));
  traits.left_out = PF_TRY(property(monitor, path, "unavailable-features")).get<Traits::Features>();
  const bool* uses_kvm = exported<bool>("kvm_allowed");
  traits.is_native = uses_kvm != nullptr && *uses_kvm;
  return traits;
}

Result<Traits> with_roms(const Exports& qemu, Traits traits) {
  Linker link;
  int (*for_each_block)(int (*)(RamBlock*, void*), void* context) = link("qemu_ram_foreach_block");
  const char* (*name_of)(RamBlock*) = link("qemu_ram_get_idstr");
  uint64_t (*size_of)(RamBlock*) = link("qemu_ram_get_used_length");
  bool (*is_shared)(RamBlock*) = link("qemu_ram_is_shared");
  PF_TRY(link.check());

  // The agents compare shared blocks themselves. QEMU resizes those of its firmware interface, such
  // as the ACPI tables, as it loads them.
  auto note = [&](RamBlock* block) -> Result<> {
    std::string_view name = name_of(block);
    if (!qemu.ram_is_migratable(block) || is_shared(block) || name.starts_with("/rom@")) return {};
    traits.things[fmt::format("the {} {}", name.ends_with(".rom") ? "option ROM" : "memory block",
                              name)] = fmt::format("{} bytes", size_of(block));
    return {};
  };
  register_with_rcu(qemu);
  // No exception may pass through QEMU.
  auto visit = [](RamBlock* block, void* context) {
    return catching([&] { return (*static_cast<decltype(note)*>(context))(block); }) ? 0 : 1;
  };
  if (for_each_block(visit, &note) != 0) return fail("QEMU is out of memory");
  return traits;
}

}  // namespace pageferry::qemu
