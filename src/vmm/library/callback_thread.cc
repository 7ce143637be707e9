#include "vmm/library/callback_thread.h"

namespace pageferry::vmm {

CallbackThread::CallbackThread()
    : thread_(start_library_thread("pf-callbacks", [this] { run(); })) {}

CallbackThread::~CallbackThread() {
  stop();
  thread_.join();
}

void CallbackThread::stop() {
  ScopedLock lock(mutex_);
  stopped_ = true;
  changed_.notify_one();
}

void CallbackThread::run() {
  for (;;) {
    ScopedLock lock(mutex_);
    changed_.wait(lock, [&]() PF_REQUIRES(mutex_) { return stopped_ || !jobs_.empty(); });
    if (stopped_) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
  }
}

}  // namespace pageferry::vmm
