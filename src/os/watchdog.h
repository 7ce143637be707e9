#pragma once

#include <atomic>
#include <list>
#include <string>

#include "base/mutex.h"
#include "base/result.h"
#include "os/wait.h"

namespace pageferry {

// Finds out whether threads that mostly sleep can still be woken. Any thread may use it.
class Watchdog {
 public:
  // One thread's place on the roll, for as long as it lives. The roll must outlive it.
  class Member {
   public:
    Member(Watchdog& watchdog, std::string name);
    Member(const Member&) = delete;
    ~Member();

    // The thread waits for this beside its work, and hands it to answer() on waking.
    pollfd poll_request() const { return {.fd = bell_.fd(), .events = POLLIN}; }
    void answer(const pollfd& polled);

   private:
    friend Watchdog;

    Watchdog& watchdog_;
    const std::string name_;
    EventFd bell_;
    std::atomic<bool> called_ = false;
  };

  // Calls every member, and does not wait. Fails if one has yet to answer the call before.
  Result<> call();

 private:
  CheckedMutex mutex_;
  std::list<Member*> members_ PF_GUARDED_BY(mutex_);
};

}  // namespace pageferry
