#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <variant>

#include "core/driving.h"
#include "os/thread.h"
#include "os/wait.h"

namespace pageferry {

// A Source or Destination, shared by the threads of its migration. It locks around each call, and
// afterwards wakes the threads that the core has asked for:
//
//   core.lock()->handle_fault(page, now());
template <typename Core>
class SharedCore {
 public:
  class Access {
   public:
    Access(SharedCore& shared, std::optional<LaneId> awake)
        : shared_(shared), lock_(lock_eagerly(shared.mutex_)) {
      if (awake) shared_.asleep_.remove(*awake);
    }
    Access(const Access&) = delete;
    ~Access() {
      Wakeups wakeups = shared_.core_->poll_wakeups();
      LaneSet lanes = wakeups.lanes & shared_.asleep_;
      for (LaneId lane : lanes) shared_.asleep_.remove(lane);
      lock_.unlock();
      for (LaneId lane : lanes) shared_.bell(lane).ring();
      if (wakeups.tasks) shared_.task_event_->ring();
    }

    Core* operator->() const { return &*shared_.core_; }

   private:
    SharedCore& shared_;
    std::unique_lock<std::mutex> lock_;
  };

  template <typename... Args>
  explicit SharedCore(std::mutex& mutex, Args&&... args)
      : mutex_(mutex), core_(std::in_place, std::forward<Args>(args)...) {}
  ~SharedCore() {
    std::scoped_lock lock(mutex_);
    core_.reset();
  }

  // A lane's own thread names its lane, and is then spared being woken by its own call.
  Access lock(std::optional<LaneId> awake = {}) { return Access(*this, awake); }

  // After a Wait, the lane's bell rings if the core wants it back early.
  auto poll_lane(LaneId lane) {
    Access core = lock(lane);
    auto step = core->poll_lane(lane, now());
    if (std::holds_alternative<Wait>(step)) asleep_.add(lane);
    return step;
  }

  const EventFd& bell(LaneId lane) const { return lane_bells_[lane.value]; }
  // A VMM's late answer may ring it after the migration has gone.
  const std::shared_ptr<EventFd>& task_event() const { return task_event_; }

  // Tells all threads to end, and leaves the migration as it stands.
  void stop() {
    stopped_ = true;
    for (const EventFd& bell : lane_bells_) bell.ring();
    task_event_->ring();
  }
  bool stopped() const { return stopped_; }

 private:
  std::mutex& mutex_;
  std::optional<Core> core_;
  LaneSet asleep_;
  std::array<EventFd, LaneId::kCount> lane_bells_;
  const std::shared_ptr<EventFd> task_event_ = std::make_shared<EventFd>();
  std::atomic<bool> stopped_ = false;
};

}  // namespace pageferry
