#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "vmm/presence.h"

// How a paused copy of a VM comes to know that the VM has run on its host since, whatever became of
// the agent and its disk meanwhile.
//
// For each move the agent posts a notice beside its socket, which anyone can read, and which is
// void once the VMM and the keeper that hold the copy have gone. Whoever starts a VM of that name
// leaves a note there. That can cost the copy its life, so only the agent's user and root can write
// one, and any other VMM has to wait for an agent. `move` is the migration's id.
namespace pageferry::vmm::move_notice {

// `vmm` is the holder's process, or 0 if only a keeper is left.
Result<> post(const std::filesystem::path& socket, const std::string& move, const std::string& vm,
              PresenceId holder, pid_t vmm);
// A source sets this before it looks for a note and hands the VM over, and a boot looks for it
// after leaving its note. So at least one of the two sees the other.
void set_handed_over(const std::filesystem::path& socket, const std::string& move, bool is_so);
void take_down(const std::filesystem::path& socket, const std::string& move);
std::optional<PresenceId> holder_of(const std::filesystem::path& socket, const std::string& move);
// Whether any move of a VM of that name has a notice, void or not.
bool is_posted(const std::filesystem::path& socket, const std::string& vm);

// Each fails with kRefused if a boot of that VM would be a second copy. An agent knows which VMMs
// live, so the second is for a boot without one.
Result<> check_not_handed_over(const std::filesystem::path& socket, const std::string& vm);
Result<> check_no_vmm_lives(const std::filesystem::path& socket, const std::string& vm);

// `runner` runs the VM, and has it from `move` if it has arrived. Fails with kRefused if another
// holds a copy, and the note cannot be left.
Result<> note_boot(const std::filesystem::path& socket, const std::string& vm, PresenceId runner,
                   const std::string& move = {});
// The same for a VM with a manager, which has started it already, so nothing is refused. The note
// is signed with its ticket, and left on a void notice too: an offer can outlast the source's copy.
void note_managed_boot(const std::filesystem::path& socket, const std::string& vm,
                       PresenceId runner, uint64_t ticket);
bool has_boot(const std::filesystem::path& socket, const std::string& move);
// What those who have left the note have signed it with: a ticket in decimal, or a domain's UUID.
std::vector<std::string> signatures(const std::filesystem::path& socket, const std::string& move);
void forget_boot(const std::filesystem::path& socket, const std::string& move);

}  // namespace pageferry::vmm::move_notice
