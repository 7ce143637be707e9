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

// The kernel does not say who holds a lock. So a VMM also has a thread of this name, and a process
// that keeps a dead VMM's memory has the other.
inline constexpr const char* kPresenceThread = "pf-socket";
inline constexpr const char* kKeeperName = "pf-keeper";

// The locks last until the descriptors are closed. Directories that are missing, or closed to this
// user, are left out, but it fails if that leaves none.
Result<std::vector<Fd>> declare_presence(const std::filesystem::path& socket, PresenceId id);

// False only if the kernel says that this VMM has gone.
bool may_be_present(const std::filesystem::path& socket, PresenceId id);
// The same for a socket that is no longer served, whose directory may have gone.
bool may_be_left_at(const std::filesystem::path& socket, PresenceId id);

// Succeeds only if the kernel says that no VMM of this socket lives but those in `attached`.
// The error is kRefused if there is another lock, which need not be a VMM's.
Result<> check_all_attached(const std::filesystem::path& socket, std::vector<PresenceId> attached);
// The same for a socket that is no longer served, whose directory may have gone.
Result<> check_none_left_at(const std::filesystem::path& socket, std::vector<PresenceId> attached);
// The same for all sockets in and below a directory.
Result<> check_none_below(const std::filesystem::path& directory,
                          const std::vector<PresenceId>& attached);

// A lock as /proc shows it.
struct ShownLock {
  uint64_t inode = 0;
  off_t byte = 0;
};
// Whether it may be one for which the checks of this socket fail, or that of this directory.
bool may_be_of_another(ShownLock lock, const std::filesystem::path& socket,
                       const std::vector<PresenceId>& attached);
bool may_be_of_another_below(ShownLock lock, const std::filesystem::path& directory,
                             const std::vector<PresenceId>& attached);

}  // namespace pageferry::vmm
