#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "os/wait.h"
#include "vmm/library/lent_region.h"
#include "vmm/library/own_memory.h"

namespace pageferry::vmm {

// The threads that take lent pages back when the agent recalls them. They need the agent for
// nothing else, so they finish what they were told even if it dies.
//
// Folding goes on in parallel. Mapping takes the lock that every waking vCPU needs, so it is done
// between bouts of folding, for all neighbours at once: the longer it takes, the more each does.
//
// Threads that touch a page wait while it is being taken back. But one of them may hold the very
// pin that keeps a small page from being moved. So work that has been stuck for a while rests for
// as long again, and meanwhile lends whatever is asked for. Each try gets longer than the last.
class TakeBackCrew {
 public:
  // Backs all regions of huge pages with small ones. `memory` outlives the result.
  static Result<std::unique_ptr<TakeBackCrew>> start(const OwnMemory& memory, bool realtime);
  ~TakeBackCrew();

  // From now on recalls come from `channel`, whose agent repeats all that are not done.
  void listen_to(Fd channel);

 private:
  // While a worker has it, no other touches its pages or its schedule.
  struct Job {
    Extent pages;
    std::vector<uint64_t> wanted;  // Offsets at which threads wait.

    Duration patience;
    Instant rest_at = kNever;  // Set while it is stuck.
    bool resting = false;
    Instant due;
  };
  using Jobs = std::list<Job>;

  explicit TakeBackCrew(const VmmLayout& layout) : layout_(layout) {}

  void listen();
  void accept(const TakeBack& recall);
  void send_answers();

  void work(size_t worker);
  void fold(Jobs::iterator job, size_t worker, std::unique_lock<std::mutex>& lock);
  void map(std::unique_lock<std::mutex>& lock);
  Jobs::iterator choose(Instant& next);
  bool advance(Job& job, std::vector<uint64_t>& wanted, size_t worker);

  const VmmLayout& layout_;
  std::vector<std::unique_ptr<LentRegion>> regions_;  // Null for those of small pages.
  std::vector<std::thread> threads_;
  Doorbell bell_;  // The listener's.

  std::mutex mutex_;
  std::condition_variable changed_;  // The workers'.
  Fd channel_;
  Fd next_channel_;
  Jobs jobs_;  // Those that threads wait for come first.
  Jobs busy_;
  Jobs folded_;     // In the same order.
  Instant map_at_;  // At the latest, if there is always more to fold. Never while a worker maps.
  std::deque<Extent> answers_;
  bool stopped_ = false;
};

}  // namespace pageferry::vmm
