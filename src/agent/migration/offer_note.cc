#include "agent/migration/offer_note.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <charconv>

#include "agent/host/records/state_file.h"
#include "os/fd.h"

namespace pageferry::offer_note {
namespace {

namespace fs = std::filesystem;
using Error::Kind::kNotFound;

// The note is a file named by its migration, with a link beside it that says whose offer it is.
constexpr std::string_view kExtension = ".offer";
constexpr std::string_view kLinkExtension = ".vmm";

fs::path file_of(const Host& host, std::string_view id, std::string_view extension) {
  return host.config.local.vmm_socket.parent_path() / fmt::format("{}{}", id, extension);
}

// What a process's id is good for. A namespace's number is used again only once all in it is dead.
Result<std::string> process_space() {
  std::array<char, 36> boot{};
  Fd file(::open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC));
  struct stat space{};
  if (!file || ::read(file.get(), boot.data(), boot.size()) != std::ssize(boot) ||
      ::stat("/proc/self/ns/pid", &space) != 0) {
    return fail_errno("asking which boot this is");
  }
  return fmt::format("{}:{}:", std::string_view(boot.data(), boot.size()), space.st_ino);
}

// If its id has been used again, it seems to live, which is the safe mistake.
bool has_exited(pid_t process) {
  Fd handle(static_cast<int>(::syscall(SYS_pidfd_open, process, 0)));
  if (!handle) return errno == ESRCH;
  pollfd exit{handle.get(), POLLIN};
  return ::poll(&exit, 1, 0) == 1;
}

}  // namespace

fs::path unoffered_file(const fs::path& folder, std::string_view vm) {
  return folder / fmt::format("{}.unoffered", vm);
}

// Nothing is synced, since the guest stands still and no later boot believes it.
Result<> write(const Host& host, const v1::Migration& offered, pid_t vmm) {
  ::unlink(unoffered_file(host.config.local.vmm_socket.parent_path(), offered.vm()).c_str());
  if (vmm <= 0) return fail("its VMM is not among the processes that the agent can see");
  std::string owner = fmt::format("{}{}", PF_TRY(process_space()), vmm);
  fs::path link = file_of(host, offered.id(), kLinkExtension);
  fs::path file = file_of(host, offered.id(), kExtension);
  if (::access(file.c_str(), F_OK) == 0 &&
      ::faccessat(AT_FDCWD, link.c_str(), F_OK, AT_SYMLINK_NOFOLLOW) == 0) {
    return {};  // An earlier agent has written it.
  }
  std::string content = state_file::content_for(offered);
  Fd fd(::open(file.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (fd) errno = ENOSPC;  // What a short write means.
  if (!fd || ::write(fd.get(), content.data(), content.size()) != std::ssize(content) ||
      ::symlink(owner.c_str(), link.c_str()) != 0) {
    return fail_errno("writing {}", file.native());
  }
  return {};
}

Result<> remove(const Host& host, const std::string& id) {
  for (std::string_view extension : {kLinkExtension, kExtension}) {
    fs::path file = file_of(host, id, extension);
    // A file system that is read-only says so even of a file that is not there.
    struct stat ignored{};
    if (::lstat(file.c_str(), &ignored) != 0 && errno == ENOENT) continue;
    if (::unlink(file.c_str()) != 0 && errno != ENOENT)
      return fail_errno("removing {}", file.native());
  }
  return {};
}

std::vector<std::string> list(const Host& host) {
  std::vector<std::string> ids;
  std::error_code error;
  for (fs::directory_iterator entry(host.config.local.vmm_socket.parent_path(), error), end;
       entry != end; entry.increment(error)) {
    if (entry->path().extension() == kExtension) ids.push_back(entry->path().stem());
  }
  return ids;
}

Result<v1::Migration> read_if_vmm_has_gone(const Host& host, const std::string& id) {
  std::string space = PF_TRY(process_space());
  fs::path link = file_of(host, id, kLinkExtension);
  struct stat status{};
  std::error_code error;
  std::string owner = fs::read_symlink(link, error);
  if (error && error != std::errc::no_such_file_or_directory) return fail("{}", error.message());
  pid_t vmm = 0;
  if (owner.starts_with(space))
    std::from_chars(owner.data() + space.size(), owner.data() + owner.size(), vmm);
  if (vmm <= 0 || ::lstat(link.c_str(), &status) != 0 || status.st_uid != ::geteuid()) {
    return fail(kNotFound, "it has no note of this boot");
  }
  if (!has_exited(vmm)) return fail("its VMM lives");

  // This is read last. Had the VM been resumed before its VMM exited, the note would be gone now.
  v1::Migration offered;
  PF_TRY(state_file::read(file_of(host, id, kExtension), offered));
  return offered;
}

}  // namespace pageferry::offer_note
