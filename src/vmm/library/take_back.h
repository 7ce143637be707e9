#pragma once

#include <list>
#include <memory>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "os/wait.h"
#include "vmm/library/lent_region.h"
#include "vmm/library/own_memory.h"

namespace pageferry::vmm {

// The thread that takes lent pages back when the agent recalls them. It needs the agent for nothing
// else, so it finishes what it was told even if the agent dies. There is one, because moving a page
// interrupts every core on which the VMM runs.
//
// Threads that touch a page wait while it is being taken back. But one of them may hold the very
// pin that keeps a small page from being moved. So work that has been stuck for a while rests for
// as long again, and meanwhile lends whatever is asked for. Each try gets longer than the last.
class TakeBackThread {
 public:
  // Backs all regions of huge pages with small ones. `memory` outlives the result.
  static Result<std::unique_ptr<TakeBackThread>> start(const OwnMemory& memory, bool realtime);
  ~TakeBackThread();

  // From now on recalls come from `channel`, whose agent repeats all that are not done.
  void listen_to(Fd channel);

 private:
  struct Job {
    Extent pages;
    std::vector<uint64_t> wanted;  // Offsets at which threads wait.

    Duration patience;
    Instant rest_at = kNever;  // Set while it is stuck.
    bool resting = false;
    Instant due;
  };

  TakeBackThread(const VmmLayout& layout, EventFd bell) : layout_(layout), bell_(std::move(bell)) {}

  void run();
  void read_recalls();
  void accept(const TakeBack& recall);
  Instant work();
  bool advance(Job& job);
  void rest(Job& job);

  const VmmLayout& layout_;
  std::vector<std::unique_ptr<LentRegion>> regions_;  // Null for those of small pages.
  Fd channel_;
  std::list<Job> jobs_;  // Those that threads wait for come first.
  std::list<Job> done_;  // Which the agent has yet to be told of.

  CheckedMutex mutex_;
  Fd next_channel_ PF_GUARDED_BY(mutex_);
  std::atomic<bool> stopped_ = false;
  EventFd bell_;
  std::thread thread_;
};

}  // namespace pageferry::vmm
