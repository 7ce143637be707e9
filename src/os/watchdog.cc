#include "os/watchdog.h"

namespace pageferry {

Watchdog::Member::Member(Watchdog& watchdog, std::string name)
    : watchdog_(watchdog), name_(std::move(name)) {
  ScopedLock lock(watchdog_.mutex_);
  watchdog_.members_.push_back(this);
}

Watchdog::Member::~Member() {
  ScopedLock lock(watchdog_.mutex_);
  watchdog_.members_.remove(this);
}

void Watchdog::Member::answer(const pollfd& polled) {
  if (polled.revents == 0) return;
  bell_.clear();
  called_ = false;
}

Result<> Watchdog::call() {
  ScopedLock lock(mutex_);
  Result<> result;
  for (Member* member : members_) {
    if (member->called_.exchange(true)) result = fail("{} does not answer", member->name_);
    member->bell_.ring();
  }
  return result;
}

}  // namespace pageferry
