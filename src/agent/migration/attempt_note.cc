#include "agent/migration/attempt_note.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

#include "agent/observing/status.h"

namespace pageferry::attempt_note {
namespace {

namespace fs = std::filesystem;

fs::path file_of(const Host& host, MigrationId id) {
  return fs::path(host.config.local.vmm_socket.native() + ".attempts") / to_string(id);
}

}  // namespace

// A link needs no room for data.
Result<> write(const Host& host, MigrationId id, AttemptId attempt) {
  fs::path file = file_of(host, id), draft = file.native() + ".new";
  ::mkdir(file.parent_path().c_str(), S_IRWXU);
  ::unlink(draft.c_str());
  if (::symlink(std::to_string(attempt.value).c_str(), draft.c_str()) == 0 &&
      ::rename(draft.c_str(), file.c_str()) == 0) {
    return {};
  }
  Result<> failure = fail_errno("making {}", file.native());
  ::unlink(file.c_str());  // It would call an earlier attempt the last.
  return failure;
}

std::optional<AttemptId> read(const Host& host, MigrationId id) {
  std::error_code error;
  fs::path text = fs::read_symlink(file_of(host, id), error);
  if (error) return std::nullopt;
  return AttemptId{std::strtoull(text.c_str(), nullptr, 10)};
}

}  // namespace pageferry::attempt_note
