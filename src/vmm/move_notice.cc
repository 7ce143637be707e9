#include "vmm/move_notice.h"

#include <dirent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <memory>
#include <sstream>

#include "os/process.h"

namespace pageferry::vmm::move_notice {
namespace {

namespace fs = std::filesystem;

// A VMM may know the socket by a link.
fs::path directory_of(const fs::path& socket) {
  std::error_code error;
  fs::path real = fs::weakly_canonical(socket, error);
  return (error ? socket : real).native() + ".moves";
}

std::string note_beside(const fs::path& notice) { return notice.native() + ".booted"; }
std::string handover_beside(const fs::path& notice) { return notice.native() + ".handed-over"; }

bool has_link(const std::string& file) {
  struct stat link{};
  return ::lstat(file.c_str(), &link) == 0;
}

// Zero if there is no such process. With its id, this is unlike any other's, in any namespace.
uint64_t birth_time_of(pid_t process) {
  return birth_of(process).value_or(Birth()).ticks_since_boot;
}

// A link needs no room for data.
bool make_link(const std::string& text, const std::string& file) {
  return ::symlink(text.c_str(), file.c_str()) == 0 || errno == EEXIST;
}

std::vector<std::string> names_in(const fs::path& directory) {
  auto close = [](DIR* open) { ::closedir(open); };
  std::unique_ptr<DIR, decltype(close)> stream(::opendir(directory.c_str()));
  std::vector<std::string> names;
  if (!stream) return names;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has this stream.
  while (const dirent* entry = ::readdir(stream.get())) names.emplace_back(entry->d_name);
  return names;
}

struct Notice {
  fs::path file;
  PresenceId holder = 0;
  pid_t vmm = 0;
  uint64_t vmm_birth_time = 0;
};

std::vector<Notice> notices_of(const fs::path& socket, const std::string& vm) {
  const fs::path directory = directory_of(socket);
  std::vector<Notice> notices;
  for (const std::string& name : names_in(directory)) {
    const fs::path file = directory / name;
    std::error_code error;
    std::string text = fs::read_symlink(file, error).native();
    if (!text.starts_with(vm + ' ') || file.has_extension()) continue;
    Notice& notice = notices.emplace_back(file);
    char colon = 0;
    std::istringstream(text.substr(vm.size())) >> notice.holder >> colon >> notice.vmm >> colon >>
        notice.vmm_birth_time;
  }
  return notices;
}

}  // namespace

Result<> post(const fs::path& socket, const std::string& move, const std::string& vm,
              PresenceId holder, pid_t vmm) {
  const fs::path directory = directory_of(socket);
  ::mkdir(directory.c_str(), S_IRWXU);
  const fs::path notice = directory / move, draft = notice.native() + ".new";
  ::unlink(draft.c_str());
  const std::string text = fmt::format("{} {}:{}:{}", vm, holder, vmm, birth_time_of(vmm));
  if (::chmod(directory.c_str(), 0755) == 0 && make_link(text, draft) &&
      ::rename(draft.c_str(), notice.c_str()) == 0)
    return {};
  return fail_errno("making a link in {}", directory.native());
}

void set_handed_over(const fs::path& socket, const std::string& move, bool is_so) {
  const std::string link = handover_beside(directory_of(socket) / move);
  if (is_so) {
    make_link("-", link);
  } else {
    ::unlink(link.c_str());
  }
}

void take_down(const fs::path& socket, const std::string& move) {
  set_handed_over(socket, move, false);
  ::unlink((directory_of(socket) / move).c_str());
  forget_boot(socket, move);
}

std::optional<PresenceId> holder_of(const fs::path& socket, const std::string& move) {
  std::error_code error;
  std::string text = fs::read_symlink(directory_of(socket) / move, error).native();
  size_t space = text.rfind(' ');
  if (space == std::string::npos) return std::nullopt;
  return static_cast<PresenceId>(std::strtoul(&text[space], nullptr, 10));
}

bool is_posted(const fs::path& socket, const std::string& vm) {
  return !notices_of(socket, vm).empty();
}

Result<> check_not_handed_over(const fs::path& socket, const std::string& vm) {
  for (const Notice& notice : notices_of(socket, vm)) {
    if (!has_link(handover_beside(notice.file)) || !may_be_present(socket, notice.holder)) continue;
    return fail(Error::Kind::kRefused,
                "{0} has been handed over to another host, so it would run twice; see `pageferry "
                "status {1}`, and if that host is lost, say `pageferry abandon {1}` first",
                vm, notice.file.filename().native());
  }
  return {};
}

Result<> check_no_vmm_lives(const fs::path& socket, const std::string& vm) {
  for (const Notice& notice : notices_of(socket, vm)) {
    if (notice.vmm_birth_time == 0 || birth_time_of(notice.vmm) != notice.vmm_birth_time ||
        !may_be_present(socket, notice.holder))
      continue;
    return fail(Error::Kind::kRefused,
                "process {} still holds {} for migration {}, so it would run twice; start the "
                "agent, which carries that on",
                notice.vmm, vm, notice.file.filename().native());
  }
  return {};
}

Result<> note_boot(const fs::path& socket, const std::string& vm, PresenceId runner,
                   const std::string& move) {
  for (const Notice& notice : notices_of(socket, vm)) {
    if (notice.file.filename() == move || notice.holder == runner ||
        !may_be_present(socket, notice.holder) || make_link("-", note_beside(notice.file)))
      continue;
    return fail(Error::Kind::kRefused,
                "this host still holds {} for migration {}, and no agent answers that could give "
                "that copy up; start or continue the agent first",
                vm, notice.file.filename().native());
  }
  return {};
}

// The signature comes first, so that whoever sees the note sees that too.
void note_managed_boot(const fs::path& socket, const std::string& vm, PresenceId runner,
                       uint64_t ticket) {
  for (const Notice& notice : notices_of(socket, vm)) {
    if (notice.holder == runner) continue;
    make_link("-", fmt::format("{}.{}", note_beside(notice.file), ticket));
    make_link("-", note_beside(notice.file));
  }
}

bool has_boot(const fs::path& socket, const std::string& move) {
  return has_link(note_beside(directory_of(socket) / move));
}

std::vector<std::string> signatures(const fs::path& socket, const std::string& move) {
  const std::string prefix = note_beside(move) + '.';
  std::vector<std::string> found;
  for (const std::string& name : names_in(directory_of(socket))) {
    if (name.starts_with(prefix)) found.push_back(name.substr(prefix.size()));
  }
  return found;
}

void forget_boot(const fs::path& socket, const std::string& move) {
  const std::string note = note_beside(directory_of(socket) / move);
  for (const std::string& signature : signatures(socket, move))
    ::unlink(fmt::format("{}.{}", note, signature).c_str());
  ::unlink(note.c_str());
}

}  // namespace pageferry::vmm::move_notice
