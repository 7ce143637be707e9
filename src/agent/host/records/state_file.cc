#include "agent/host/records/state_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>

#include "base/units.h"
#include "os/fd.h"

namespace pageferry::state_file {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileBytes = 4 * kMiB;

// A file is this line and then the serialised message.
std::string header_for(std::string_view message) {
  return fmt::format("pageferry 1 {:016x}\n", XXH3_64bits(message.data(), message.size()));
}

Result<> sync_directory(const fs::path& dir) {
  Fd fd(::open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!fd || ::fsync(fd.get()) != 0) return fail_errno("syncing {}", dir.native());
  return {};
}

}  // namespace

// A new directory is only durable once its parent has been synced.
Result<> make_directory(const fs::path& dir) {
  std::error_code error;
  if (fs::is_directory(dir, error)) return {};
  fs::path parent = dir.has_parent_path() ? dir.parent_path() : ".";
  if (parent != dir) PF_TRY(make_directory(parent));
  fs::create_directory(dir, error);
  if (error) return fail("creating {}: {}", dir.native(), error.message());
  return sync_directory(parent);
}

// Whoever can open a file can lock it, so it is not the directory itself.
Result<Fd> lock_directory(const fs::path& dir) {
  std::ignore = make_directory(dir);
  Fd fd(::open((dir / "agent.lock").c_str(),
               O_RDONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, 0600));
  if (fd && ::flock(fd.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return fail("another agent is running on {}; stop it, or give each a state_dir of its own",
                dir.native());
  }
  return fd;
}

std::string content_for(const google::protobuf::Message& message) {
  std::string bytes = message.SerializeAsString();
  return header_for(bytes) + bytes;
}

Result<> read(const fs::path& file, google::protobuf::Message& message) {
  Fd fd(::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!fd && errno == ENOENT) return fail(Error::Kind::kNotFound, "there is no such file");
  struct stat status{};
  if (!fd || ::fstat(fd.get(), &status) != 0) return fail_errno("reading it");
  std::string content(std::min<size_t>(status.st_size, kMaxFileBytes), '\0');
  if (::read(fd.get(), content.data(), content.size()) < 0) return fail_errno("reading it");

  std::string bytes = content.substr(content.find('\n') + 1);
  if (content != header_for(bytes) + bytes || !message.ParseFromString(bytes)) {
    return fail("it is damaged");
  }
  return {};
}

Result<> write(const fs::path& file, const google::protobuf::Message& message) {
  fs::path draft = file.parent_path() / (file.extension().native().substr(1) + ".draft");
  return replace(file, draft, content_for(message), 0600);
}

Result<> replace(const fs::path& file, const fs::path& draft, std::string_view content,
                 mode_t mode) {
  PF_TRY(make_directory(file.parent_path()));
  Fd fd(::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_NOFOLLOW, mode));
  if (fd) ::fchmod(fd.get(), mode);  // Whatever the umask.
  if (fd) errno = ENOSPC;            // What a short write means.
  if (!fd || ::write(fd.get(), content.data(), content.size()) != std::ssize(content) ||
      ::fsync(fd.get()) != 0 || ::rename(draft.c_str(), file.c_str()) != 0) {
    return fail_errno("writing {}", file.native());
  }
  return sync_directory(file.parent_path());
}

Result<> remove(const fs::path& file) {
  if (::unlink(file.c_str()) == 0) return sync_directory(file.parent_path());
  if (errno == ENOENT || errno == ENOTDIR) return {};
  return fail_errno("removing {}", file.native());
}

}  // namespace pageferry::state_file
