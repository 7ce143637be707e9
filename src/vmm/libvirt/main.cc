// pageferry-qemu, which a libvirt domain names as its <emulator>. It runs the real QEMU.

#include <cstdlib>

#include "vmm/libvirt/launch.h"
#include "vmm/qemu/safety.h"

namespace {

namespace fs = std::filesystem;

constexpr const char* kHostsChoice = "/etc/pageferry/qemu";

std::string real_qemu() {
  if (const char* chosen = std::getenv("PAGEFERRY_QEMU")) return chosen;
  std::error_code missing;
  fs::path linked = fs::canonical(kHostsChoice, missing);
  return missing ? "/usr/bin/qemu-system-x86_64" : linked.native();
}

}  // namespace

int main(int count, char** words) {
  std::vector<std::string> command{real_qemu()};
  if (count > 1) command.insert(command.end(), words + 1, words + count);
  std::error_code ignored;
  if (fs::equivalent(command[0], "/proc/self/exe", ignored)) {
    pageferry::qemu::say(fmt::format("{} is this program, and not QEMU. Link {} to the real QEMU",
                                     command[0], kHostsChoice));
    return EXIT_FAILURE;
  }
  fs::path programs = fs::read_symlink("/proc/self/exe", ignored).parent_path();
  pageferry::Result<> ran = pageferry::libvirt::exec_emulator(
      std::move(command), (programs / PAGEFERRY_QEMU_ADAPTER).lexically_normal());
  pageferry::qemu::say(ran.error().message);
  return EXIT_FAILURE;
}
