#include "vmm/fence/directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdlib>
#include <optional>

namespace pageferry::fence {
namespace {

constexpr char kUsualDirectory[] = "/var/lib/pageferry-fence";
constexpr char kVariable[] = "PAGEFERRY_FENCE";

// Follows symbolic links, and does not ask the storage.
std::optional<uint64_t> mount_of(const char* path) {
  struct statx about{};
  if (::statx(AT_FDCWD, path, AT_STATX_DONT_SYNC, STATX_MNT_ID, &about) != 0) return {};
  return about.stx_mnt_id;
}

}  // namespace

std::string find_directory() {
  if (const char* named = ::secure_getenv(kVariable)) return named;
  return !mount_of(kUsualDirectory) && errno == ENOENT ? "" : kUsualDirectory;
}

// If the directory cannot be looked at, opening the file says why.
Result<> check_is_mounted(const std::string& own_file) {
  if (::secure_getenv(kVariable) != nullptr || !own_file.starts_with(kUsualDirectory)) return {};
  const std::optional<uint64_t> mount = mount_of(kUsualDirectory);
  if (!mount || (mount != mount_of("/var/lib") && mount != mount_of("/"))) return {};
  return fail(Error::Kind::kNotFound, "nothing is mounted at {}", kUsualDirectory);
}

}  // namespace pageferry::fence
