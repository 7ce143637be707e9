#pragma once

#include <cstddef>
#include <functional>

// For code inside a VMM that makes a call for each of the VM's disks, so that a pause waits for the
// storage once and not once for each disk.
namespace pageferry {

// Calls `step` with each number below `count`, up to 32 at a time, and returns when all those calls
// have. The caller takes part, so this works without threads too. Threads are started as they are
// needed, and end after a second without work. A step that throws std::bad_alloc is repeated, and
// it must throw nothing else. Several threads may call this at once.
void run_side_by_side(size_t count, const std::function<void(size_t)>& step);

// Whether this thread is starting one of those threads, which nobody should wait for.
bool is_starting_optional_thread();

}  // namespace pageferry
