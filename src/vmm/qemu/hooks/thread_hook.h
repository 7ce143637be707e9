#pragma once

namespace pageferry::qemu {

// QEMU aborts if it cannot start a thread, and another process may take the room for one at any
// time. While this lasts, every pthread_create() in the process waits for room instead of failing.
// There is one at a time.
class ThreadPatience {
 public:
  ThreadPatience();
  ~ThreadPatience();
  ThreadPatience(const ThreadPatience&) = delete;
  ThreadPatience& operator=(const ThreadPatience&) = delete;
};

}  // namespace pageferry::qemu
