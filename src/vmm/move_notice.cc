#include "vmm/move_notice.h"

#include <dirent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <memory>
#include <sstream>

#include "os/process.h"
#include "vmm/socket.h"

namespace pageferry::vmm::move_notice {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kEnded = ":ended";

fs::path directory_of(const fs::path& socket) { return path_beside(socket, ".moves"); }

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

Result<std::vector<std::string>> names_in(const fs::path& directory) {
  auto close = [](DIR* open) { ::closedir(open); };
  std::unique_ptr<DIR, decltype(close)> stream(::opendir(directory.c_str()));
  std::vector<std::string> names;
  if (!stream && errno == ENOENT) return names;
  if (!stream) return fail_errno("looking for moves in {}", directory.native());
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has this stream.
  while (const dirent* entry = ::readdir(stream.get())) names.emplace_back(entry->d_name);
  return names;
}

}  // namespace

bool Notice::vmm_lives() const {
  return vmm_birth_time != 0 && birth_time_of(vmm) == vmm_birth_time;
}

Result<> publish(const fs::path& link, const fs::path& draft, const std::string& text) {
  const fs::path directory = link.parent_path();
  ::mkdir(directory.c_str(), S_IRWXU);
  ::unlink(draft.c_str());
  if (::chmod(directory.c_str(), 0755) == 0 && make_link(text, draft) &&
      ::rename(draft.c_str(), link.c_str()) == 0)
    return {};
  return fail_errno("making a link in {}", directory.native());
}

Result<> post(const fs::path& socket, const std::string& move, const std::string& vm,
              PresenceId holder, pid_t vmm, bool has_ended) {
  const fs::path notice = directory_of(socket) / move;
  return publish(
      notice, notice.native() + ".new",
      fmt::format("{} {}:{}:{}{}", vm, holder, vmm, birth_time_of(vmm), has_ended ? kEnded : ""));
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
  ::unlink((directory_of(socket) / move).c_str());
  set_handed_over(socket, move, false);
}

void take_down_ended(const fs::path& socket, const std::string& vm, PresenceId holder) {
  for (const Notice& notice : of_vm(socket, vm).value_or(std::vector<Notice>())) {
    if (notice.has_ended && notice.holder == holder) take_down(socket, notice.move);
  }
}

std::optional<PresenceId> holder_of(const fs::path& socket, const std::string& move) {
  std::error_code error;
  std::string text = fs::read_symlink(directory_of(socket) / move, error).native();
  size_t space = text.rfind(' ');
  if (space == std::string::npos) return std::nullopt;
  return static_cast<PresenceId>(std::strtoul(&text[space], nullptr, 10));
}

Result<std::vector<Notice>> of_vm(const fs::path& socket, const std::string& vm) {
  const fs::path directory = directory_of(socket);
  std::vector<Notice> notices;
  for (const std::string& name : PF_TRY(names_in(directory))) {
    if (name.contains('.')) continue;
    const fs::path file = directory / name;
    std::error_code error;
    std::string text = fs::read_symlink(file, error).native();
    if (error && error != std::errc::no_such_file_or_directory &&
        error != std::errc::invalid_argument)
      return fail("reading {}: {}", file.native(), error.message());
    if (!text.starts_with(vm + ' ')) continue;
    Notice& notice = notices.emplace_back(name);
    char colon = 0;
    std::istringstream(text.substr(vm.size())) >> notice.holder >> colon >> notice.vmm >> colon >>
        notice.vmm_birth_time;
    notice.has_ended = text.ends_with(kEnded);
    notice.is_handed_over = has_link(handover_beside(file));
  }
  return notices;
}

void note_boot(const fs::path& socket, const std::string& vm, PresenceId runner,
               const std::string& move) {
  for (const Notice& notice : of_vm(socket, vm).value_or(std::vector<Notice>())) {
    if (notice.has_ended) continue;
    if (notice.move != move && notice.holder != runner && may_be_present(socket, notice.holder))
      make_link("-", note_beside(directory_of(socket) / notice.move));
  }
}

// The signature comes first, so that whoever sees the note sees that too.
void note_managed_boot(const fs::path& socket, const std::string& vm, PresenceId runner,
                       std::string_view signature) {
  for (const Notice& notice : of_vm(socket, vm).value_or(std::vector<Notice>())) {
    if (notice.holder == runner || notice.has_ended) continue;
    const std::string note = note_beside(directory_of(socket) / notice.move);
    make_link("-", fmt::format("{}.{}", note, signature));
    make_link("-", note);
  }
}

bool has_boot(const fs::path& socket, const std::string& move) {
  return has_link(note_beside(directory_of(socket) / move));
}

std::vector<std::string> signatures(const fs::path& socket, const std::string& move) {
  const std::string prefix = note_beside(move) + '.';
  std::vector<std::string> found;
  for (const std::string& name :
       names_in(directory_of(socket)).value_or(std::vector<std::string>())) {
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
