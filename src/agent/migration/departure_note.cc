#include "agent/migration/departure_note.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ctime>
#include <sstream>

namespace pageferry::departure_note {
namespace {

namespace fs = std::filesystem;

fs::path folder_of(const Host& host) { return host.config.local.vmm_socket.native() + ".left"; }

bool is_recent(const fs::path& note) {
  struct stat link{};
  return ::lstat(note.c_str(), &link) == 0 &&
         std::time(nullptr) - link.st_mtime < Departures::kLately / 1s;
}

}  // namespace

// A link needs no room for data.
void write(const Host& host, const v1::Migration& completed) {
  const fs::path folder = folder_of(host), note = folder / completed.vm();
  ::mkdir(folder.c_str(), S_IRWXU);
  std::error_code error;
  for (fs::directory_iterator other(folder, error), end; other != end; other.increment(error)) {
    if (!is_recent(other->path())) ::unlink(other->path().c_str());
  }
  ::unlink(note.c_str());
  fs::create_symlink(
      fmt::format("{} {} {}", completed.memory_bytes(), completed.ask_at(), completed.peer()), note,
      error);
}

std::optional<v1::Migration> read(const Host& host, const std::string& vm) {
  const fs::path note = folder_of(host) / vm;
  std::error_code error;
  std::istringstream text(fs::read_symlink(note, error).native());
  v1::Migration completed;
  uint64_t bytes = 0;
  text >> bytes >> *completed.mutable_ask_at() >> std::ws;
  std::getline(text, *completed.mutable_peer());
  if (completed.ask_at().empty() || !is_recent(note)) return {};
  completed.set_vm(vm);
  completed.set_memory_bytes(bytes);
  return completed;
}

void renew(const Host& host, const std::string& vm) {
  ::utimensat(AT_FDCWD, (folder_of(host) / vm).c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
}

void forget(const Host& host, const std::string& vm) { ::unlink((folder_of(host) / vm).c_str()); }

}  // namespace pageferry::departure_note
