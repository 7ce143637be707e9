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
Lookup<std::string> read_current(const fs::path& vmm_socket, const char* ending) {
  const auto [links, name] = entry_beside(vmm_socket, ending);
  const std::optional<std::string> text = PF_TRY(links.get(name).known());
  if (!text || !text->starts_with(kernels_boot_id())) return std::nullopt;
  return *text;
}

}  // namespace

Result<> post(const fs::path& vmm_socket, const std::string& grant) {
  const auto [links, name] = entry_beside(vmm_socket, ".reboot");
  return grant.empty() ? links.remove(name)
                       : links.put(name, fmt::format("{} {}", kernels_boot_id(), grant));
}

Lookup<std::string> read(const fs::path& vmm_socket) {
  const Lookup<std::string> text = read_current(vmm_socket, ".reboot");
  return text.is_found() ? text->substr(text->find(' ') + 1) : text;
}

Result<> check_none(const fs::path& vmm_socket) {
  const Lookup<std::string> grant = read(vmm_socket);
  if (grant.is_unknown()) {
    return fail(Error::Kind::kRefused, "this host may have been granted a reboot: {}",
                grant.doubt().message);
  }
  if (is_shutting_down(vmm_socket)) {
    return fail(Error::Kind::kRefused,
                "this host is shutting down, which would end the VM; use another host");
  }
  if (grant.is_absent()) return {};
  return fail(Error::Kind::kRefused,
              "this host has been granted a reboot, which would end the VM; use another host, or "
              "have the reboot agent give its lock back");
}

bool is_shutting_down(const fs::path& vmm_socket) {
  return !read_current(vmm_socket, ".shutdown").is_absent();
}

}  // namespace pageferry::reboot_notice
