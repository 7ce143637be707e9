#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "base/callback_times.h"
#include "base/mutex.h"
#include "os/fd.h"
#include "pageferry.h"
#include "vmm/library/ledger_notes.h"
#include "vmm/library/vm_fence.h"

// What the save callback has appended so far.
struct pageferry_state {
  std::vector<std::byte> bytes;
  bool incomplete = false;  // An append has failed.
  bool is_marked = false;   // And kept, by the VMM's own word.
  pageferry::vmm::LedgerNotes* notes = nullptr;
};

namespace pageferry::vmm {

// Calls the VMM's callbacks, and never repeats a step that is done. All methods but forbid(),
// fence() and ended() belong to the callback thread.
class Steps {
 public:
  Steps(const pageferry_options& options, bool incoming)
      : callbacks_(options.callbacks),
        stopped_at_(options.stopped_at),
        describe_(options.describe),
        context_(options.context),
        incoming_(incoming),
        running_(!incoming),
        fence_(options) {}

  // Returns a memfd with the saved state, which stays open until the next resume(). A failure
  // stands until then too.
  Result<int> pause(LedgerNotes& notes);
  Result<> load(const Fd& state);
  // `before_callback` is called once the fence has let the VM pass.
  Result<> resume(const std::function<void()>& before_callback);
  // Returns a memfd with the VMM's traits, which stays open until the next call.
  Result<int> describe(bool allows_lending);
  // Outside any move, if the VM has been started elsewhere. Returns whether it did.
  bool pause_if_overtaken();
  void ended(pageferry_ending ending);
  VmFence& fence() { return fence_; }
  // Of the callbacks that pause(), load() or resume() has run since the last call, if any.
  std::optional<CallbackTimes> take_times() { return std::exchange(times_, {}); }

  // Lets no further step start. Returns true if a load or resume is under way, which may be waiting
  // for memory, and so may never return.
  bool forbid();

 private:
  Result<Fd> pause_and_save(LedgerNotes& notes);
  void note_when_stopped(bool has_paused);
  Result<> read_and_load(const Fd& state);
  Result<> check_not_forbidden(const char* name) const PF_REQUIRES(mutex_);
  Result<> pass_fence(const std::function<void()>& before_callback);
  Result<> run_unless_forbidden(const char* name, bool may_wait, auto callback);

  const pageferry_callbacks callbacks_;
  uint64_t (*const stopped_at_)(void* context);
  const char* (*const describe_)(void* context);
  void* const context_;
  const bool incoming_;  // At first.
  bool running_;
  VmFence fence_;
  std::optional<Result<Fd>> saved_;
  std::optional<Result<>> loaded_;
  std::optional<CallbackTimes> times_;
  Fd description_;

  CheckedMutex mutex_;
  bool forbidden_ PF_GUARDED_BY(mutex_) = false;
  bool may_be_waiting_ PF_GUARDED_BY(mutex_) = false;
};

}  // namespace pageferry::vmm
