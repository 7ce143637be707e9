#pragma once

#include <fcntl.h>

#include <optional>

#include "base/units.h"
#include "os/fd.h"

namespace pageferry::fence {

// A VMM that does not go on to run the VM holds the lock for a few round trips.
inline constexpr Duration kPatienceForLock = 200ms;

// Locks or unlocks one byte for that open file, without waiting. It sets errno if it fails.
bool set_lock(const Fd& file, int type, off_t byte);

// A lock on that byte which is in the way of an exclusive one through that descriptor, if any.
std::optional<struct flock> find_lock(const Fd& file, off_t byte);

// For a byte that is locked: whether that is by this process alone. It is unknown if that may not
// read /proc. The storage is asked, since on FUSE the kernel knows of no locks.
std::optional<bool> is_own_lock(const Fd& file, off_t byte);
// Makes the next calls of is_own_lock() quick, for files that are open by now.
void note_own_descriptors();

}  // namespace pageferry::fence
