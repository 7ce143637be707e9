#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <string>

#include "base/result.h"
#include "os/wait.h"

namespace pageferry {

// Finds out whether threads that mostly sleep can still be woken. Any thread may use it.
class RollCall {
 public:
  // One thread's place on the roll, for as long as it lives. The roll must outlive it.
  class Member {
   public:
    Member(RollCall& roll, std::string name);
    Member(const Member&) = delete;
    ~Member();

    // The thread waits for this beside its work, and hands it to answer() on waking.
    pollfd poll_request() const { return {.fd = bell_.fd(), .events = POLLIN}; }
    void answer(const pollfd& polled);

   private:
    friend RollCall;

    RollCall& roll_;
    const std::string name_;
    Doorbell bell_;
    std::atomic<bool> called_ = false;
  };

  // Calls every member, and does not wait. Fails if one has yet to answer the call before.
  Result<> call();

 private:
  std::mutex mutex_;
  std::list<Member*> members_;
};

}  // namespace pageferry
