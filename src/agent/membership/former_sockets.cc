#include "agent/membership/former_sockets.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "agent/host/records/state_file.h"
#include "os/fd.h"
#include "pageferry/v1/fleet.pb.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;

constexpr size_t kRememberedSockets = 8;

bool is_deserted_lock(const fs::path& path) {
  struct stat found{};
  if (path.extension() != ".lock" || ::lstat(path.c_str(), &found) != 0) return false;
  if (found.st_mode != (S_IFREG | 0600) || found.st_size != 0) return false;
  Fd lock(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  return lock && ::flock(lock.get(), LOCK_SH | LOCK_NB) == 0;
}

// If both notes are lost, a lock file is still left beside each socket that an agent has served.
std::vector<std::string> deserted_sockets(const Config::Local& local) {
  std::vector<std::string> sockets;
  std::error_code error;
  std::set<fs::path> dirs = {fs::absolute(local.api_socket, error).parent_path(),
                             fs::absolute(local.vmm_socket, error).parent_path()};
  for (const fs::path& dir : dirs) {
    for (fs::directory_iterator entry(dir, error), end; entry != end; entry.increment(error)) {
      if (is_deserted_lock(entry->path())) sockets.push_back(dir / entry->path().stem());
    }
  }
  return sockets;
}

}  // namespace

// The paths are noted on the disk, and in case that is lost, beside the API's socket.
std::vector<std::string> note_vmm_socket(const Config& config) {
  std::vector<fs::path> files = {config.local.api_socket.native() + ".vmm-sockets"};
  if (!config.fleet.planners.empty()) files.push_back(config.state_dir / "fleet.sockets");
  const std::string& own = config.local.vmm_socket.native();
  std::vector<std::string> former;
  bool has_notes = false;
  for (const fs::path& file : files) {
    v1::VmmSockets noted;
    if (!state_file::read(file, noted)) continue;
    has_notes = true;
    for (const std::string& path : noted.paths()) {
      if (path != own && std::ranges::count(former, path) == 0) former.push_back(path);
    }
  }
  if (!has_notes) former = deserted_sockets(config.local);
  while (former.size() > kRememberedSockets) former.erase(former.begin());
  v1::VmmSockets all;
  all.mutable_paths()->Assign(former.begin(), former.end());
  all.add_paths(own);
  for (const fs::path& file : files) {
    v1::VmmSockets noted;
    if (state_file::read(file, noted) && std::ranges::equal(noted.paths(), all.paths())) continue;
    std::ignore = state_file::write(file, all);
  }
  return former;
}

}  // namespace pageferry
