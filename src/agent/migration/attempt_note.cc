#include "agent/migration/attempt_note.h"

#include <cstdlib>

#include "agent/observing/status.h"
#include "os/link_store.h"

namespace pageferry::attempt_note {
namespace {

LinkStore notes_of(const Host& host) {
  return LinkStore(host.config.local.vmm_socket.native() + ".attempts");
}

}  // namespace

Result<> write(const Host& host, MigrationId id, AttemptId attempt) {
  const LinkStore notes = notes_of(host);
  Result<> written = notes.put(to_string(id), std::to_string(attempt.value));
  // The old note would call an earlier attempt the last.
  if (!written) std::ignore = notes.remove(to_string(id));
  return written;
}

std::optional<AttemptId> read(const Host& host, MigrationId id) {
  const Lookup<std::string> note = notes_of(host).get(to_string(id));
  if (note.is_absent()) return std::nullopt;
  // No attempt has that id, so a note that cannot be read calls none of the known ones the last.
  if (note.is_unknown()) return AttemptId{UINT64_MAX};
  return AttemptId{std::strtoull(note->c_str(), nullptr, 10)};
}

}  // namespace pageferry::attempt_note
