#pragma once

#include <string>
#include <thread>
#include <vector>

#include "agent/host/vmms/launcher.h"
#include "agent/host/vmms/vm_registry.h"
#include "base/ids.h"
#include "base/mutex.h"
#include "base/synchronized.h"
#include "os/thread.h"
#include "os/wait.h"

namespace pageferry {

// Sees to it that no launched VMM is left waiting for a migration that has ended, where it would
// hold memory and refuse the VM from any other host. Such a stray is told to discard its VM, unless
// another migration can use it. Any thread may use this.
class Launches {
 public:
  // A launch may bring a VMM for `timeout` after its migration has ended. What an earlier agent has
  // launched is left alone until a little after `reattached_by`, since its source may call again.
  // It keeps other hosts out for `peer_timeout` more, as a migration whose source is silent does.
  Launches(VmRegistry& vms, const Launcher& launcher, Duration timeout, Duration peer_timeout,
           Instant reattached_by);

  // A migration looks for a VMM, may launch one, and then has found one or no longer wants any.
  void begin_search(AttemptId attempt, std::string_view vm, std::string_view source);
  void note_launching(AttemptId attempt);
  void note_launch(AttemptId attempt);
  void end_search(AttemptId attempt, bool found);
  // Trying a launcher would start a VMM. So its last failure stands until a launch brings one.
  void note_failure(std::string_view vm, std::string_view why);
  Result<> check_last() const { return last_.load(); }
  // Whether an earlier launch for that VM may yet bring a VMM, and its process lives.
  bool is_still_starting(std::string_view vm);
  // Fails while a VMM is being launched for a VM of that name from another host. Such a VMM may not
  // have been told its source, and would take whichever came first.
  Result<> check_none_for_another(std::string_view vm, std::string_view source);

  // Admits a VMM that waits for a VM.
  Result<> admit(const Vm& vm);

 private:
  struct Search : Launcher::Pending {
    bool is_launching = false;  // Or an earlier agent was, for a migration that had not ended.
  };

  void forget(std::vector<Search>& among, std::vector<Search>::iterator launch) PF_REQUIRES(mutex_);
  bool is_stray(const VmmSession& vmm) PF_REQUIRES(mutex_);
  void discard(const Vm& vm);
  void discard_strays() PF_REQUIRES(mutex_);

  VmRegistry& vms_;
  const Launcher& launcher_;
  const Duration timeout_;
  const Instant sources_are_back_;
  const Instant sources_have_given_up_;

  CheckedMutex mutex_;
  std::vector<Search> searches_ PF_GUARDED_BY(mutex_);
  std::vector<Search> launches_ PF_GUARDED_BY(mutex_);   // These have yet to bring a VMM.
  std::vector<Search> inherited_ PF_GUARDED_BY(mutex_);  // Nor had these, whose source may call.

  Synchronized<Result<>> last_;

  ThreadGroup freeing_;
  EventFd stop_;
  std::jthread after_restart_;
};

}  // namespace pageferry
