#pragma once

#include <atomic>
#include <span>

#include "base/units.h"
#include "os/fd.h"

namespace pageferry {

// Punches holes in files that a VMM has too.
//
// That takes the file's lock, which the VMM can hold for ever. A thread that waits for it cannot be
// killed, and would keep the agent from being replaced. So a child process makes the call, while
// the caller waits for the child. It keeps none of the agent's other descriptors, but does share
// its memory. It may outlive the agent, so it holds a lock on the migration's ledger, and the next
// agent leaves that VM alone until it has gone. Any thread may use this.
class Puncher {
 public:
  struct Hole {
    int file = -1;
    uint64_t offset = 0;
    uint64_t bytes = 0;
    bool is_guarded = false;  // By refuse_holes(), which is lifted for this one.
    // It is the whole file, which is cut to nothing for a moment. Nothing else frees the huge pages
    // that are reserved for a file and not yet allocated.
    bool truncates = false;
  };

  Puncher() = default;
  // `ledger` outlives this.
  explicit Puncher(const Fd& ledger) : ledger_(&ledger) {}

  // After a failure some may have been punched, and none will be.
  Result<> punch(std::span<const Hole> holes) const;
  // For memory that nobody will use again, so that a late punch does no harm. It takes no lock and
  // no descriptor, and waits for as long as the host has no process to give, or until `gives_up`.
  static void give_back(std::span<const Hole> holes, const std::atomic<bool>& gives_up);

  // Has a child wait until these files' locks can be had at once, and fails if they are kept busy.
  // Without a process to spare it cannot tell, and succeeds.
  static Result<> await_free_locks(std::span<const int> files);

  // When the calls that are under way last got on, or kNever if there are none.
  Instant busy_since() const { return calls_ > 0 ? last_progress_.load() : kNever; }

  // Fails while a child of any agent may still punch a hole for that ledger's migration.
  static Result<> check_none_pending(const Fd& ledger);

 private:
  const Fd* ledger_ = nullptr;
  mutable std::atomic<int> calls_ = 0;
  mutable std::atomic<Instant> last_progress_;
};

}  // namespace pageferry
