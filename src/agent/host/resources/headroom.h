#pragma once

#include <pthread.h>

#include <cstddef>
#include <string_view>

#include "base/result.h"

// Keeps enough descriptors, threads and memory free for the migrations that are under way, by
// turning newcomers away. It reserves nothing, so a limit that is lowered later is still met: see
// agent/waiting_libc.cc. Any thread may call these.
namespace pageferry {

inline constexpr std::string_view kShortOfDescriptors =
    "the agent is short of descriptors: raise its RLIMIT_NOFILE (LimitNOFILE under systemd)";
inline constexpr std::string_view kShortOfThreads =
    "the agent is short of threads: raise its RLIMIT_NPROC, or TasksMax under systemd";
inline constexpr std::string_view kShortOfMemory =
    "the agent is short of memory: free some, or raise its RLIMIT_AS and RLIMIT_DATA";

// How many peers' connections may be open that have yet to join a migration.
size_t max_strangers();

// Each fails unless there is room for its newcomer, beside all that strangers and `running`
// migrations may yet take. The first two can take some milliseconds.
Result<> check_headroom_for_migration(size_t running);
Result<> check_headroom_for_vm(size_t running);
Result<> check_headroom_for_connection(size_t running);

// The C library's pthread_create() and mmap(), which do not wait.
int try_to_create_thread(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*),
                         void* argument);
void* try_to_map(void* at, size_t bytes, int access, int flags, int fd, off_t offset);

}  // namespace pageferry
