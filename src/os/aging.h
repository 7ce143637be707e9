#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "os/thread.h"
#include "os/wait.h"

namespace pageferry {

// Gives a short turn to a thread that has had no core for too long. Where realtime threads fill
// their cores, Linux runs none of a lower precedence for up to a second.
class Aging {
 public:
  // While it lives, the thread that made it gets those turns. Only that thread may use it.
  class Member {
   public:
    explicit Member(Aging& aging);
    Member(const Member&) = delete;
    ~Member();

    // The thread calls the first often while it works, and the second before it sleeps.
    void note_work(Instant now);
    void note_sleep(Instant now);

   private:
    friend Aging;

    Aging& aging_;
    Boost boost_;
    std::atomic<Instant> seen_;
    Instant turn_began_ = kNever;
  };

  // A member that has not been seen for `longest_wait` gets a turn within a third as long again.
  // Nothing happens unless `realtime`, or if the process may have no realtime threads.
  Aging(Duration longest_wait, bool realtime);
  ~Aging();

 private:
  void run();
  // Returns when to look again.
  Instant boost_overdue();

  const Duration longest_wait_;
  EventFd bell_;
  std::atomic<bool> stopped_ = false;
  EagerMutex mutex_;
  std::vector<Member*> members_;  // Under that mutex.
  std::jthread thread_;
};

}  // namespace pageferry
