#include "vmm/qemu/hazards.h"

#include <filesystem>
#include <regex>

namespace pageferry::qemu {
namespace {

using Error::Kind::kRefused;

struct Hazard {
  std::string_view name;
  std::string_view why;
};

constexpr std::string_view kPunchesHoles = "it punches holes in memory that is still arriving";
constexpr std::string_view kOtherProcess =
    "another process maps guest memory, and would not wait for pages that are still arriving";
constexpr std::string_view kPassthrough =
    "a passthrough device reaches guest memory by DMA, and cannot wait for pages that are still "
    "arriving";
constexpr std::string_view kEncrypted = "the host cannot read an encrypted guest's memory";
constexpr std::string_view kNeedsPaths = "the adapter needs /proc and the agent's socket";
constexpr std::string_view kNeedsOwnProc =
    "the adapter could not open its own /proc files; start QEMU as that user";

// By the start of the type's name.
constexpr Hazard kTypes[] = {
    {"virtio-balloon", "a balloon punches holes in memory that is still arriving"},
    {"hv-balloon", kPunchesHoles},
    {"virtio-mem", kPunchesHoles},
    {"virtio-pmem", "QEMU neither migrates its memory nor logs the writes to it"},
    {"vhost-user", kOtherProcess},
    {"x-pci-proxy", kOtherProcess},
    {"ivshmem", "its memory is shared with other processes, which stay behind"},
    {"vfio", kPassthrough},
    {"vhost-vdpa", kPassthrough},
    {"sev-", kEncrypted},
    {"tdx-", kEncrypted},
};

// By the start of the driver's name.
constexpr Hazard kBlockDrivers[] = {
    {"virtio-blk-vhost-user", kOtherProcess},
    {"virtio-blk-", kPassthrough},
    {"nvme", kPassthrough},
};

constexpr Hazard kOptions[] = {
    {"-incoming", "pageferry brings the VM in; use `pageferry run --incoming`"},
    {"-daemonize", "the adapter's threads would not survive the fork"},
    {"-preconfig", "the machine must be complete before it attaches"},
    {"-snapshot", "the disks' temporary overlays would stay behind"},
    {"-chroot", kNeedsPaths},
    {"-runas", kNeedsOwnProc},
};

// The type in "TYPE,key=value", in "key=value,driver=TYPE", or in the same as JSON.
std::string type_in(const std::string& value) {
  const std::regex keyed(R"re((?:^|[,{])\s*"?(?:driver|type|qom-type)"?\s*[=:]\s*"?([\w-]+))re");
  std::smatch match;
  return std::regex_search(value, match, keyed) ? match.str(1) : value.substr(0, value.find(','));
}

// In QEMU 10 it has taken the place of -chroot and -runas.
Result<> check_run_with(const std::string& value) {
  for (auto [name, why] : {Hazard{"chroot=", kNeedsPaths}, Hazard{"user=", kNeedsOwnProc}}) {
    if (("," + value).contains(fmt::format(",{}", name))) {
      return fail(kRefused, "QEMU's -run-with {} cannot be used: {}", name, why);
    }
  }
  return {};
}

}  // namespace

Result<> check_type(std::string_view type) {
  for (auto [name, why] : kTypes) {
    if (type.starts_with(name)) {
      return fail(kRefused, "a VM with {} cannot be moved safely: {}. Remove it", type, why);
    }
  }
  return {};
}

Result<> check_block_driver(std::string_view driver) {
  for (auto [name, why] : kBlockDrivers) {
    if (driver.starts_with(name)) {
      return fail(kRefused, "a VM with the block driver {} cannot be moved safely: {}. Use another",
                  driver, why);
    }
  }
  return {};
}

Result<> check_command(std::span<const std::string> command) {
  if (command.empty() ||
      !std::filesystem::path(command[0]).filename().string().starts_with("qemu")) {
    return fail(Error::Kind::kInvalid,
                "the command must be QEMU itself, such as qemu-system-x86_64; put wrappers before "
                "`pageferry run`");
  }
  for (size_t i = 1; i < command.size(); ++i) {
    std::string_view option = command[i];
    if (option.starts_with("--")) option.remove_prefix(1);
    for (auto [name, why] : kOptions) {
      if (option == name) return fail(kRefused, "QEMU's {} cannot be used: {}", name, why);
    }
    if (option == "-run-with" && i + 1 < command.size()) PF_TRY(check_run_with(command[++i]));
    bool typed =
        option == "-device" || option == "-netdev" || option == "-nic" || option == "-object";
    if (typed && i + 1 < command.size()) PF_TRY(check_type(type_in(command[++i])));
    if (option == "-blockdev" && i + 1 < command.size()) {
      PF_TRY(check_block_driver(type_in(command[++i])));
    }
  }
  return {};
}

}  // namespace pageferry::qemu
