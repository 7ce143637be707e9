#include "vmm/boot_guard/move_notice.h"

#include <cstdlib>
#include <sstream>

#include "os/link_store.h"
#include "os/process.h"
#include "vmm/socket.h"

namespace pageferry::vmm::move_notice {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kEnded = ":ended";

LinkStore store_beside(const fs::path& socket) {
  return LinkStore(path_beside(socket, ".moves"), LinkStore::Readers::kAll);
}

std::string note_on(const std::string& move) { return move + ".booted"; }
std::string handover_of(const std::string& move) { return move + ".handed-over"; }

// Zero if there is no such process. With its id, this is unlike any other's, in any namespace.
uint64_t birth_time_of(pid_t process) {
  return birth_of(process).value_or(Birth()).ticks_since_boot;
}

}  // namespace

bool Notice::vmm_lives() const {
  return vmm_birth_time != 0 && birth_time_of(vmm) == vmm_birth_time;
}

Result<> post(const fs::path& socket, const std::string& move, const std::string& vm,
              PresenceId holder, pid_t vmm, bool has_ended) {
  return store_beside(socket).put(move, fmt::format("{} {}:{}:{}{}", vm, holder, vmm,
                                                    birth_time_of(vmm), has_ended ? kEnded : ""));
}

void set_handed_over(const fs::path& socket, const std::string& move, bool is_so) {
  const LinkStore store = store_beside(socket);
  std::ignore = is_so ? store.add_flag(handover_of(move)) : store.remove(handover_of(move));
}

void take_down(const fs::path& socket, const std::string& move) {
  std::ignore = store_beside(socket).remove(move);
  set_handed_over(socket, move, false);
}

void take_down_ended(const fs::path& socket, const std::string& vm, PresenceId holder) {
  for (const Notice& notice : of_vm(socket, vm).value_or(std::vector<Notice>())) {
    if (notice.has_ended && notice.holder == holder) take_down(socket, notice.move);
  }
}

std::optional<PresenceId> holder_of(const fs::path& socket, const std::string& move) {
  const std::string text = store_beside(socket).get_or_empty(move);
  size_t space = text.rfind(' ');
  if (space == std::string::npos) return std::nullopt;
  return static_cast<PresenceId>(std::strtoul(&text[space], nullptr, 10));
}

Result<std::vector<Notice>> of_vm(const fs::path& socket, const std::string& vm) {
  const LinkStore store = store_beside(socket);
  std::vector<Notice> notices;
  for (const std::string& name : PF_TRY(store.names())) {
    if (name.contains('.')) continue;
    const Result<std::optional<std::string>> entry = store.get(name);
    if (!entry && entry.error().kind == Error::Kind::kInvalid) continue;
    const std::string text = PF_TRY(entry).value_or("");
    if (!text.starts_with(vm + ' ')) continue;
    Notice& notice = notices.emplace_back(name);
    char colon = 0;
    std::istringstream(text.substr(vm.size())) >> notice.holder >> colon >> notice.vmm >> colon >>
        notice.vmm_birth_time;
    notice.has_ended = text.ends_with(kEnded);
    notice.is_handed_over = store.has(handover_of(name));
  }
  return notices;
}

void note_boot(const fs::path& socket, const std::string& vm, PresenceId runner,
               const std::string& move) {
  for (const Notice& notice : of_vm(socket, vm).value_or(std::vector<Notice>())) {
    if (notice.has_ended) continue;
    if (notice.move != move && notice.holder != runner && may_be_present(socket, notice.holder))
      std::ignore = store_beside(socket).add_flag(note_on(notice.move));
  }
}

// The signature comes first, so that whoever sees the note sees that too.
void note_managed_boot(const fs::path& socket, const std::string& vm, PresenceId runner,
                       std::string_view signature) {
  for (const Notice& notice : of_vm(socket, vm).value_or(std::vector<Notice>())) {
    if (notice.holder == runner || notice.has_ended) continue;
    const LinkStore store = store_beside(socket);
    std::ignore = store.add_flag(fmt::format("{}.{}", note_on(notice.move), signature));
    std::ignore = store.add_flag(note_on(notice.move));
  }
}

bool has_boot(const fs::path& socket, const std::string& move) {
  return store_beside(socket).has(note_on(move));
}

std::vector<std::string> signatures(const fs::path& socket, const std::string& move) {
  const std::string prefix = note_on(move) + '.';
  std::vector<std::string> found;
  for (const std::string& name :
       store_beside(socket).names().value_or(std::vector<std::string>())) {
    if (name.starts_with(prefix)) found.push_back(name.substr(prefix.size()));
  }
  return found;
}

void forget_boot(const fs::path& socket, const std::string& move) {
  const LinkStore store = store_beside(socket);
  for (const std::string& signature : signatures(socket, move))
    std::ignore = store.remove(fmt::format("{}.{}", note_on(move), signature));
  std::ignore = store.remove(note_on(move));
}

}  // namespace pageferry::vmm::move_notice
