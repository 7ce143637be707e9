#pragma once

#include <sys/types.h>

#include <set>

#include "os/fd.h"

namespace pageferry::fence {

// The first byte of each lock that this process holds on that file, through any descriptor. None
// shows if the process may not read /proc, or the file system keeps its locks to itself.
std::set<off_t> own_locks_on(const Fd& file);

}  // namespace pageferry::fence
