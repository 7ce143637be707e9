#pragma once

#include <map>
#include <string>

#include "agent/host/records/history.h"
#include "agent/host/resources/metrics.h"
#include "agent/host/vmms/vm_registry.h"
#include "base/mutex.h"

namespace pageferry {

// The migrations that have ended with their VM still paused here. Whoever resumes such a VM notes
// it in the ledger, which outlives the agent and its disk, and the history follows. Any thread may
// use this.
class LeftPaused {
 public:
  explicit LeftPaused(History& history) : history_(history) {}

  void add(const std::string& id, const Vm& vm, const Fd& ledger);
  // For a VMM that does not note it itself.
  void note_resumed(const std::string& id);
  // Brings the history up to date, and lets go of the ledgers of VMMs that have gone. It waits for
  // the disk only if a VM has been resumed, and fails if that could not be written yet.
  // One that has run at its destination too is counted as a double run.
  Result<> catch_up(Metrics& metrics);

 private:
  struct Entry {
    std::weak_ptr<VmmSession> vm;
    Fd ledger;
  };

  History& history_;
  CheckedMutex mutex_;
  std::map<std::string, Entry> entries_ PF_GUARDED_BY(mutex_);
};

}  // namespace pageferry
