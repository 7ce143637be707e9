#include "os/roll_call.h"

namespace pageferry {

RollCall::Member::Member(RollCall& roll, std::string name) : roll_(roll), name_(std::move(name)) {
  std::scoped_lock lock(roll_.mutex_);
  roll_.members_.push_back(this);
}

RollCall::Member::~Member() {
  std::scoped_lock lock(roll_.mutex_);
  roll_.members_.remove(this);
}

void RollCall::Member::answer(const pollfd& polled) {
  if (polled.revents == 0) return;
  bell_.clear();
  called_ = false;
}

Result<> RollCall::call() {
  std::scoped_lock lock(mutex_);
  Result<> result;
  for (Member* member : members_) {
    if (member->called_.exchange(true)) result = fail("{} does not answer", member->name_);
    member->bell_.ring();
  }
  return result;
}

}  // namespace pageferry
