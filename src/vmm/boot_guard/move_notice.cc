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
constexpr int kSpares = 3;  // For the handover, the note of a boot, and its signature.

LinkStore store_beside(const fs::path& socket) {
  return LinkStore(path_beside(socket, ".moves"), LinkStore::Readers::kAll);
}

std::string note_on(const std::string& move) { return move + ".booted"; }
std::string handover_of(const std::string& move) { return move + ".handed-over"; }
std::string spare_of(const std::string& move, int index) {
  return fmt::format("{}.spare{}", move, index);
}

Result<> add_flag(const LinkStore& store, const std::string& move, const std::string& flag) {
  Result<> added = store.add_flag(flag);
  for (int index = 0; !added && index < kSpares; ++index) {
    if (store.rename(spare_of(move, index), flag)) return {};
  }
  return added;
}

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
  const LinkStore store = store_beside(socket);
  PF_TRY(store.put(move, fmt::format("{} {}:{}:{}{}", vm, holder, vmm, birth_time_of(vmm),
                                     has_ended ? kEnded : "")));
  for (int index = 0; index < kSpares; ++index)
    PF_TRY(has_ended ? store.remove(spare_of(move, index)) : store.add_flag(spare_of(move, index)));
  return {};
}

Result<> set_handed_over(const fs::path& socket, const std::string& move, bool is_so) {
  const LinkStore store = store_beside(socket);
  if (is_so) return add_flag(store, move, handover_of(move));
  return store.remove(handover_of(move));
}

// Whatever stays refuses boots, and admits none.
void take_down(const fs::path& socket, const std::string& move) {
  const LinkStore store = store_beside(socket);
  for (int index = 0; index < kSpares; ++index) std::ignore = store.remove(spare_of(move, index));
  std::ignore = store.remove(move);
  std::ignore = store.remove(handover_of(move));
}

void take_down_ended(const fs::path& socket, const std::string& vm, PresenceId holder) {
  const Result<std::vector<Notice>> notices = of_vm(socket, vm);
  if (!notices) return;  // Such a notice counts only while its holder lives.
  for (const Notice& notice : *notices) {
    if (notice.has_ended && notice.holder == holder) take_down(socket, notice.move);
  }
}

Lookup<PresenceId> holder_of(const fs::path& socket, const std::string& move) {
  const std::optional<std::string> text = PF_TRY(store_beside(socket).get(move).known());
  if (!text || !text->contains(' ')) return std::nullopt;
  return static_cast<PresenceId>(std::strtoul(&(*text)[text->rfind(' ')], nullptr, 10));
}

Result<std::vector<Notice>> of_vm(const fs::path& socket, const std::string& vm) {
  const LinkStore store = store_beside(socket);
  std::vector<Notice> notices;
  for (const std::string& name : PF_TRY(store.names())) {
    if (name.contains('.')) continue;
    const Lookup<std::string> entry = store.get(name);
    if (entry.is_unknown() && entry.doubt().kind == Error::Kind::kInvalid) continue;
    if (!PF_TRY(entry.known())) continue;
    const std::string& text = *entry;
    if (!text.starts_with(vm + ' ')) continue;
    Notice& notice = notices.emplace_back(name);
    char colon = 0;
    std::istringstream(text.substr(vm.size())) >> notice.holder >> colon >> notice.vmm >> colon >>
        notice.vmm_birth_time;
    notice.has_ended = text.ends_with(kEnded);
    notice.is_handed_over = PF_TRY(store.get(handover_of(name)).known()).has_value();
  }
  return notices;
}

Result<> note_boot(const fs::path& socket, const std::string& vm, PresenceId runner,
                   const std::string& move) {
  for (const Notice& notice : PF_TRY(of_vm(socket, vm))) {
    if (notice.has_ended) continue;
    if (notice.move != move && notice.holder != runner && may_be_present(socket, notice.holder))
      PF_TRY(add_flag(store_beside(socket), notice.move, note_on(notice.move)));
  }
  return {};
}

// The signature comes first, so that whoever sees the note sees that too. An unsigned note still
// holds the move up.
Result<> note_managed_boot(const fs::path& socket, const std::string& vm, PresenceId runner,
                           std::string_view signature) {
  for (const Notice& notice : PF_TRY(of_vm(socket, vm))) {
    if (notice.holder == runner || notice.has_ended) continue;
    const LinkStore store = store_beside(socket);
    const std::string note = note_on(notice.move);
    const Result<> is_signed = add_flag(store, notice.move, fmt::format("{}.{}", note, signature));
    PF_TRY(add_flag(store, notice.move, note));
    PF_TRY(is_signed);
  }
  return {};
}

Lookup<std::string> find_boot(const fs::path& socket, const std::string& move) {
  return store_beside(socket).get(note_on(move));
}

Result<std::vector<std::string>> signatures(const fs::path& socket, const std::string& move) {
  const std::string prefix = note_on(move) + '.';
  std::vector<std::string> found;
  for (const std::string& name : PF_TRY(store_beside(socket).names())) {
    if (name.starts_with(prefix)) found.push_back(name.substr(prefix.size()));
  }
  return found;
}

// A signature counts only beside the note.
void forget_boot(const fs::path& socket, const std::string& move) {
  const LinkStore store = store_beside(socket);
  if (const Result<std::vector<std::string>> all = signatures(socket, move)) {
    for (const std::string& signature : *all)
      std::ignore = store.remove(fmt::format("{}.{}", note_on(move), signature));
  }
  std::ignore = store.remove(note_on(move));
}

}  // namespace pageferry::vmm::move_notice
