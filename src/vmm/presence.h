#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "os/descriptor.h"

// How an agent can tell that its host has no VMM but those that are attached.
//
// For as long as it lives, a VMM holds a read lock on one byte of each directory on the way to the
// agent's socket. The kernel keeps such a lock for a stopped process, drops it when the process
// exits, and needs no disk space, write permission or agent for it. If the socket's directory is
// removed, the locks on those above it remain.
namespace pageferry::vmm {

// Tells the VMMs of a host apart, whatever their namespaces: it is the number of the userfaultfd's
// inode, which the VMM and its agent both hold.
using PresenceId = uint32_t;
inline PresenceId presence_id(FileId userfaultfd) {
  return static_cast<PresenceId>(userfaultfd.inode);
}

// The locks last until the descriptors are closed. Directories that are missing, or closed to this
// user, are left out, but it fails if that leaves none.
Result<std::vector<Fd>> declare_presence(const std::filesystem::path& socket, PresenceId id);

// False only if the kernel says that this VMM has gone.
bool may_be_present(const std::filesystem::path& socket, PresenceId id);
// The same for a socket that is no longer served, whose directory may have gone.
bool may_be_left_at(const std::filesystem::path& socket, PresenceId id);

// Succeeds only if the kernel says that no VMM of this socket lives but those in `attached`.
Result<> check_all_attached(const std::filesystem::path& socket, std::vector<PresenceId> attached);
// The same for a socket that is no longer served, whose directory may have gone.
Result<> check_none_left_at(const std::filesystem::path& socket, std::vector<PresenceId> attached);

}  // namespace pageferry::vmm
