#include "agent/host/resources/processes.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <memory>
#include <sstream>

#include "os/fd.h"
#include "os/process.h"

namespace pageferry {

namespace fs = std::filesystem;

Result<std::string> read_proc(const std::string& path) {
  Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 4096> buffer;
  ssize_t bytes = -1;
  while (file && (bytes = ::read(file.get(), buffer.data(), buffer.size())) > 0) {
    text.append(buffer.data(), bytes);
  }
  if (bytes < 0 && errno != ENOENT && errno != ESRCH) return fail_errno("reading {}", path);
  return text;
}

Result<std::vector<int>> numbers_in(const std::string& path) {
  std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir(path.c_str()), ::closedir);
  std::vector<int> numbers;
  while (directory) {
    errno = 0;
    const dirent* entry = ::readdir(directory.get());
    if (entry == nullptr) break;
    if (int number = 0; std::istringstream(entry->d_name) >> number) numbers.push_back(number);
  }
  if (errno != 0 && errno != ENOENT && errno != ESRCH) return fail_errno("listing {}", path);
  return numbers;
}

fs::path root_of_host(const Config& config) {
  std::error_code error;
  fs::path socket = fs::weakly_canonical(config.local.vmm_socket, error);
  fs::path boot_id = fs::weakly_canonical(config.fleet.boot_id_file, error);
  fs::path root = "/";
  auto common_end = std::ranges::mismatch(socket, boot_id).in1;
  for (auto part = socket.begin(); part != common_end; ++part) root /= *part;
  return root;
}

// A host that shares its kernel with others may well be a namespace.
Result<> check_sees_every_process(const fs::path& root) {
  constexpr ino_t kFirstPidNamespace = 0xEFFFFFFC;
  struct stat own{};
  if (::stat("/proc/self/ns/pid", &own) != 0) return fail_errno("reading /proc/self/ns/pid");
  if (root == root.root_path() && own.st_ino != kFirstPidNamespace)
    return fail("the agent has a PID namespace of its own; run it in the host's");
  if (Result<Birth> init = birth_of(1); !init) {
    return fail(
        "/proc hides other users' processes ({}); with hidepid, add the agent's user to the group "
        "in the mount's gid= option",
        init.error().message);
  }
  return {};
}

Result<std::vector<std::string>> thread_names_of(pid_t process) {
  std::string tasks = fmt::format("/proc/{}/task", process);
  // A listing can skip a thread while another exits.
  std::vector<int> threads = PF_TRY(numbers_in(tasks));
  std::ranges::copy(PF_TRY(numbers_in(tasks)), std::back_inserter(threads));
  std::ranges::sort(threads);
  threads.erase(std::ranges::unique(threads).begin(), threads.end());
  std::vector<std::string> names;
  for (int thread : threads) {
    std::string name = PF_TRY(read_proc(fmt::format("{}/{}/comm", tasks, thread)));
    if (name.ends_with('\n')) name.pop_back();
    names.push_back(std::move(name));
  }
  return names;
}

}  // namespace pageferry
