#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/lookup.h"
#include "vmm/presence.h"

// How a boot comes to know of a move of its VM, and a paused copy of a boot, whatever became of the
// agent and its disk meanwhile.
//
// For each move the agent posts a notice beside its socket, which anyone can read, until the move
// has ended. That keeps most boots away: see rule/rule.h. Whoever starts a VM of that name all the
// same leaves a note there. That can cost the copy its life, so only the agent's user and root can
// write one. `move` is the migration's id.
namespace pageferry::vmm::move_notice {

struct Notice {
  std::string move;
  PresenceId holder = 0;
  pid_t vmm = 0;
  uint64_t vmm_birth_time = 0;
  bool is_handed_over = false;
  // The move has left the VM to this VMM, and the notice counts for as long as that lives.
  bool has_ended = false;

  bool vmm_lives() const;
};

// `vmm` is the holder's process, or 0 if only a keeper is left. `holder` is 0 if nothing is. It
// also sets inodes aside for the flags and notes below, since a full /run must not cost those.
Result<> post(const std::filesystem::path& socket, const std::string& move, const std::string& vm,
              PresenceId holder, pid_t vmm, bool has_ended = false);
// A source sets this before it looks for a note and hands the VM over.
Result<> set_handed_over(const std::filesystem::path& socket, const std::string& move, bool is_so);
// The note of a boot stays.
void take_down(const std::filesystem::path& socket, const std::string& move);
void take_down_ended(const std::filesystem::path& socket, const std::string& vm, PresenceId holder);
Lookup<PresenceId> holder_of(const std::filesystem::path& socket, const std::string& move);
// Fails if they cannot all be read.
Result<std::vector<Notice>> of_vm(const std::filesystem::path& socket, const std::string& vm);

// `runner` runs the VM, and has it from `move` if it has arrived. It fails unless each move of the
// VM has got its note.
Result<> note_boot(const std::filesystem::path& socket, const std::string& vm, PresenceId runner,
                   const std::string& move = {});
// The same for a VM with a manager, whose note is signed: see signatures(). That is left on a
// notice without a holder too: an offer can outlast the source's copy.
Result<> note_managed_boot(const std::filesystem::path& socket, const std::string& vm,
                           PresenceId runner, std::string_view signature);
Lookup<std::string> find_boot(const std::filesystem::path& socket, const std::string& move);
// What those who have left the note have signed it with: a ticket in decimal, or a domain's UUID.
Result<std::vector<std::string>> signatures(const std::filesystem::path& socket,
                                            const std::string& move);
void forget_boot(const std::filesystem::path& socket, const std::string& move);

}  // namespace pageferry::vmm::move_notice
