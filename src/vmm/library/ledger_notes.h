#pragma once

#include <span>

#include "base/mutex.h"
#include "base/resume_note.h"
#include "os/fd.h"
#include "pageferry.h"

namespace pageferry::vmm {

// The words of the latest ledger that the VMM's own threads use. Any thread may call any method,
// and none allocates or waits for the agent.
class LedgerNotes {
 public:
  // `ledger` has to stay open until the next call.
  void follow(const Fd& ledger, bool is_sources);
  void handle_resume();

  // Does nothing until the ledger's migration has ordered a resume.
  void note(RunNote note);
  // Does nothing at a destination.
  void note_called_off();
  // Does nothing once the migration has ended.
  void note_shutdown(bool is_shut_down);
  bool is_spent();
  bool verifies();
  pageferry_move move();
  // In case the VMM dies before an agent has read it. It is no matter if that fails. A state only
  // grows, so one of the same size is not written again.
  void keep_state(std::span<const std::byte> state);
  // The fence has named that state, or has found it stale.
  void note_state_is_marked();
  void drop_state();

 private:
  CheckedMutex mutex_;
  int ledger_ PF_GUARDED_BY(mutex_) = -1;
  bool is_sources_ PF_GUARDED_BY(mutex_) = false;
  bool has_resume_ PF_GUARDED_BY(mutex_) = false;
};

}  // namespace pageferry::vmm
