#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "base/result.h"
#include "os/thread.h"

namespace pageferry {

// Writes the notes of vmm/boot_guard/move_notice.h, which tell a paused copy that its VM has run
// again. Such a run cannot be undone, so a note that fails is tried until it is written. Any thread
// may use this, and none waits for a second try.
class BootNotes {
 public:
  explicit BootNotes(const std::atomic<bool>& is_stopping) : is_stopping_(is_stopping) {}

  void write(const std::string& vm, std::function<Result<>()> note);
  // Call it once the agent is stopping, and before anything goes that a note uses.
  void await_retries() { retries_.wait(); }

 private:
  const std::atomic<bool>& is_stopping_;
  ThreadGroup retries_;
};

}  // namespace pageferry
