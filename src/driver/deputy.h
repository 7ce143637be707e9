#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "driver/seam/runtime.h"

namespace pageferry::driver {

// A thread that makes calls which may block, for one thread that must not.
class Deputy {
 public:
  // `done` is notified after each piece of work.
  Deputy(Runtime& runtime, Event& done)
      : event_(runtime.make_event()), threads_(runtime.make_threads()) {
    threads_->spawn([this, &runtime, &done] { run(runtime, done); });
  }
  ~Deputy() {
    is_dismissed_ = true;
    event_->notify();
  }

  // `work` has to live for as long as the deputy is busy, which it must not be yet.
  void begin(const std::function<void()>& work) {
    work_ = &work;
    event_->notify();
  }
  bool is_busy() const { return work_ != nullptr; }

 private:
  void run(Runtime& runtime, Event& done) {
    runtime.make_punctual("deputy", Channel::kUrgent);
    for (; !is_dismissed_; event_->wait(kNever)) {
      const std::function<void()>* work = work_;
      if (work == nullptr) continue;
      (*work)();
      work_ = nullptr;
      done.notify();
    }
  }

  std::atomic<const std::function<void()>*> work_ = nullptr;
  std::atomic<bool> is_dismissed_ = false;
  const std::unique_ptr<Event> event_;
  const std::unique_ptr<Threads> threads_;
};

}  // namespace pageferry::driver
