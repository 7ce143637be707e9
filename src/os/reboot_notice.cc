#include "os/reboot_notice.h"

#include <unistd.h>

#include <fstream>

#include "os/fd.h"

namespace pageferry::reboot_notice {
namespace {

namespace fs = std::filesystem;

// A VMM may know the socket by a link.
std::string link_beside(const fs::path& vmm_socket) {
  std::error_code error;
  fs::path real = fs::weakly_canonical(vmm_socket, error);
  return (error ? vmm_socket : real).native() + ".reboot";
}

std::string kernels_boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

}  // namespace

Result<> post(const fs::path& vmm_socket, const std::string& grant) {
  const std::string link = link_beside(vmm_socket);
  const std::string draft = link + ".new";
  if (grant.empty()) {
    if (::unlink(link.c_str()) == 0 || errno == ENOENT) return {};
    return fail_errno("removing {}", link);
  }
  ::unlink(draft.c_str());
  if (::symlink(fmt::format("{} {}", kernels_boot_id(), grant).c_str(), draft.c_str()) != 0 ||
      ::rename(draft.c_str(), link.c_str()) != 0) {
    return fail_errno("making {}", link);
  }
  return {};
}

// One who may not read the boot id takes it for current, as it is in /run.
std::string read(const fs::path& vmm_socket) {
  std::error_code error;
  std::string text = fs::read_symlink(link_beside(vmm_socket), error).native();
  if (text.empty() || !text.starts_with(kernels_boot_id())) return "";
  return text.substr(text.find(' ') + 1);
}

Result<> check_none(const fs::path& vmm_socket) {
  if (read(vmm_socket).empty()) return {};
  return fail(Error::Kind::kRefused,
              "this host has been granted a reboot, which would end the VM; use another host, or "
              "have the reboot agent give its lock back");
}

}  // namespace pageferry::reboot_notice
