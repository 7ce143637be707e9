#include "os/aging.h"

#include <algorithm>
#include <mutex>

namespace pageferry {
namespace {

// Enough for a lane to catch up with a sound peer, and too little for a flood to gain by.
constexpr Duration kTurn = 500us;

}  // namespace

Aging::Member::Member(Aging& aging) : aging_(aging), seen_(now()) {
  std::scoped_lock lock(aging_.mutex_);
  if (aging_.members_.empty()) aging_.bell_.ring();
  aging_.members_.push_back(this);
}

Aging::Member::~Member() {
  std::scoped_lock lock(aging_.mutex_);
  std::erase(aging_.members_, this);
}

void Aging::Member::note_work(Instant now) {
  seen_.store(now, std::memory_order_relaxed);
  if (!boost_.is_on()) return;
  turn_began_ = std::min(turn_began_, now);
  if (now - turn_began_ > kTurn) note_sleep(now);
}

void Aging::Member::note_sleep(Instant now) {
  seen_.store(now, std::memory_order_relaxed);
  turn_began_ = kNever;
  boost_.end();
}

Aging::Aging(Duration longest_wait, bool realtime) : longest_wait_(longest_wait) {
  if (realtime) thread_ = std::jthread([this] { run(); });
}

Aging::~Aging() {
  stopped_ = true;
  bell_.ring();
}

void Aging::run() {
  if (!make_punctual("aging", Precedence::kServesFaults)) return;
  while (!stopped_) bell_.wait(boost_overdue());
}

Instant Aging::boost_overdue() {
  std::scoped_lock lock(mutex_);
  Instant time = now();
  for (Member* member : members_) {
    if (time - member->seen_.load(std::memory_order_relaxed) > longest_wait_)
      member->boost_.begin();
  }
  return members_.empty() ? kNever : time + longest_wait_ / 3;
}

}  // namespace pageferry
