#include "os/reboot_notice.h"

#include <fstream>

#include "os/link_store.h"

namespace pageferry::reboot_notice {
namespace {

namespace fs = std::filesystem;

// A VMM may know the socket by a link.
std::pair<LinkStore, std::string> entry_beside(const fs::path& vmm_socket, const char* ending) {
  std::error_code error;
  const fs::path real = fs::weakly_canonical(vmm_socket, error);
  const fs::path& socket = error ? vmm_socket : real;
  return {LinkStore(socket.parent_path()), socket.filename().native() + ending};
}

std::string kernels_boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

// One who may not read the boot id takes it for current, as it is in /run.
std::string read_current(const fs::path& vmm_socket, const char* ending) {
  const auto [links, name] = entry_beside(vmm_socket, ending);
  const std::string text = links.get_or_empty(name);
  return !text.empty() && text.starts_with(kernels_boot_id()) ? text : "";
}

}  // namespace

Result<> post(const fs::path& vmm_socket, const std::string& grant) {
  const auto [links, name] = entry_beside(vmm_socket, ".reboot");
  return grant.empty() ? links.remove(name)
                       : links.put(name, fmt::format("{} {}", kernels_boot_id(), grant));
}

std::string read(const fs::path& vmm_socket) {
  std::string text = read_current(vmm_socket, ".reboot");
  return text.substr(text.find(' ') + 1);
}

Result<> check_none(const fs::path& vmm_socket) {
  if (is_shutting_down(vmm_socket)) {
    return fail(Error::Kind::kRefused,
                "this host is shutting down, which would end the VM; use another host");
  }
  if (read(vmm_socket).empty()) return {};
  return fail(Error::Kind::kRefused,
              "this host has been granted a reboot, which would end the VM; use another host, or "
              "have the reboot agent give its lock back");
}

bool is_shutting_down(const fs::path& vmm_socket) {
  return !read_current(vmm_socket, ".shutdown").empty();
}

}  // namespace pageferry::reboot_notice
