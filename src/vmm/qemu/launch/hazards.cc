#include "vmm/qemu/launch/hazards.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <regex>
#include <thread>

#include "os/descriptor.h"
#include "os/wait.h"

namespace pageferry::qemu {
namespace {

using Error::Kind::kRefused;

// An agent lets go of a VM's memory a moment after its VMM has exited.
constexpr Duration kPatienceForFile = 3s;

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

// In "key=value", where a comma is doubled, in JSON, or in a line of a file for -readconfig.
std::string mem_path_in(const std::string& text) {
  const std::regex keyed(R"re(mem[-_]path(?:"?\s*[=:]\s*"((?:[^"\\]|\\.)*)"|=((?:[^,]|,,)*)))re");
  std::smatch match;  // Of several, QEMU takes the last.
  for (std::sregex_iterator each(text.begin(), text.end(), keyed), end; each != end; ++each) {
    match = *each;
  }
  if (match.empty()) return "";
  if (match[1].matched) return std::regex_replace(match.str(1), std::regex(R"(\\(.))"), "$1");
  return std::regex_replace(match.str(2), std::regex(",,"), ",");
}

// A VM holds a flock() on a file that is all its own, and else a lock on a range beyond its end.
bool try_to_lock(const Fd& file) {
  if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0) return errno != EWOULDBLOCK;
  struct flock range{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = off_t{1} << 62};
  if (::fcntl(file.get(), F_OFD_GETLK, &range) != 0 || range.l_type == F_UNLCK) return true;
  ::flock(file.get(), LOCK_UN);
  return false;
}

// It makes a file that is missing, as QEMU would.
Result<> lock_file(const std::string& path, std::vector<Fd>& locked) {
  std::error_code ignored;
  auto status = std::filesystem::status(path, ignored);
  if (std::filesystem::exists(status) && !std::filesystem::is_regular_file(status)) return {};
  // O_CREAT alone would follow a link, and may be refused for another user's file in /dev/shm.
  Fd file(::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL, 0644));
  if (!file) file = Fd(::open(path.c_str(), O_RDWR));
  if (!file) return {};  // QEMU says what is wrong.
  FileId id = PF_TRY(FileId::of(file));
  if (std::ranges::any_of(locked, [&](const Fd& each) { return FileId::of(each) == id; }))
    return {};
  for (Instant deadline = now() + kPatienceForFile; now() < deadline;) {
    if (try_to_lock(file)) return locked.push_back(std::move(file)), Result<>();
    std::this_thread::sleep_for(10ms);
  }
  return fail(kRefused,
              "the memory file {} is in use by another VM. Give mem-path a directory, so that each "
              "QEMU makes a file of its own",
              path);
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

Result<std::vector<Fd>> lock_memory_files(std::span<const std::string> command) {
  std::vector<Fd> locked;
  for (size_t i = 1; i + 1 < command.size(); ++i) {
    std::string_view option = command[i];
    if (option.starts_with("--")) option.remove_prefix(1);
    const std::string& value = command[i + 1];
    if (option == "-mem-path") PF_TRY(lock_file(value, locked));
    if (option == "-object") PF_TRY(lock_file(mem_path_in(value), locked));
    std::error_code ignored;
    if (option != "-readconfig" || !std::filesystem::exists(value, ignored)) continue;
    // What is read from a pipe would be lost to QEMU.
    if (!std::filesystem::is_regular_file(value, ignored)) {
      return fail(kRefused, "-readconfig {} cannot be searched for memory files. Use a plain file",
                  value);
    }
    std::ifstream file(value);
    for (std::string line; std::getline(file >> std::ws, line);) {
      if (!line.starts_with('#')) PF_TRY(lock_file(mem_path_in(line), locked));
    }
  }
  return locked;
}

}  // namespace pageferry::qemu
