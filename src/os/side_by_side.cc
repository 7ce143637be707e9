#include "os/side_by_side.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <utility>

#include "base/mutex.h"
#include "os/library_thread.h"

namespace pageferry {
namespace {

constexpr size_t kMostThreads = 31;
// Longer than the gaps between the steps of one pause.
constexpr Duration kLingering = 1s;

thread_local bool is_starting = false;

class Pool {
 public:
  void run(size_t count, const std::function<void(size_t)>& step) {
    Batch batch{.step = step, .count = count};
    ScopedLock lock(mutex_);
    if (threads_ == 0) is_ending_ = false;
    batch.below = std::exchange(batches_, &batch);
    work_on(batch, lock);
    has_left_.wait(lock, [&] { return batch.workers == 0; });
    Batch** link = &batches_;
    while (*link != &batch) link = &(*link)->below;
    *link = batch.below;
  }

 private:
  struct Batch {
    const std::function<void(size_t)>& step;
    const size_t count;
    std::atomic<size_t> next = 0;
    size_t workers = 0;
    Batch* below = nullptr;

    size_t untaken() const { return count - std::min(next.load(), count); }
  };

  // Each worker calls for two more. So quick steps are over before many threads have been woken,
  // and slow ones have them all after a few rounds.
  void work_on(Batch& batch, std::unique_lock<std::mutex>& lock) PF_REQUIRES(mutex_) {
    ++batch.workers;
    const size_t first = batch.next++;
    const size_t wanted = is_ending_ ? 0 : std::min<size_t>(batch.untaken(), 2);
    const size_t woken = std::min(wanted, idle_ - calls_);
    const size_t started = std::min(wanted - woken, kMostThreads - threads_);
    calls_ += woken;
    threads_ += started;
    lock.unlock();
    for (size_t i = 0; i < woken; ++i) has_work_.notify_one();
    for (size_t i = 0; i < started; ++i) start_thread();
    for (size_t index = first; index < batch.count; index = batch.next++)
      retry_if_short([&] { batch.step(index); });
    lock.lock();
    if (--batch.workers == 0) has_left_.notify_all();
  }

  // A VMM that is short of threads needs them for itself, so then all of ours end.
  void start_thread() {
    is_starting = true;
    try {
      start_library_thread("pf-each-disk", [this] { serve(); }).detach();
    } catch (const std::exception&) {
      ScopedLock lock(mutex_);
      is_ending_ = true;
      --threads_;
      has_work_.notify_all();
    }
    is_starting = false;
  }

  void serve() {
    ScopedLock lock(mutex_);
    for (bool is_called = true; is_called && !is_ending_;) {
      for (Batch* batch = nullptr; (batch = find_work()) != nullptr;) work_on(*batch, lock);
      ++idle_;
      has_work_.wait_for(lock, kLingering,
                         [&]() PF_REQUIRES(mutex_) { return calls_ > 0 || is_ending_; });
      --idle_;
      is_called = calls_ > 0;
      if (is_called) --calls_;
    }
    --threads_;
  }

  Batch* find_work() const PF_REQUIRES(mutex_) {
    Batch* batch = batches_;
    while (batch != nullptr && batch->untaken() == 0) batch = batch->below;
    return batch;
  }

  CheckedMutex mutex_;
  std::condition_variable has_work_, has_left_;
  Batch* batches_ PF_GUARDED_BY(mutex_) = nullptr;  // Each lies on its caller's stack.
  size_t threads_ PF_GUARDED_BY(mutex_) = 0;
  size_t idle_ PF_GUARDED_BY(mutex_) = 0;
  size_t calls_ PF_GUARDED_BY(mutex_) = 0;  // That idle threads have yet to answer.
  bool is_ending_ PF_GUARDED_BY(mutex_) = false;
};

}  // namespace

void run_side_by_side(size_t count, const std::function<void(size_t)>& step) {
  if (count == 1) retry_if_short([&] { step(0); });
  if (count <= 1) return;
  static Pool* const pool = new Pool;  // Its threads may outlast main().
  pool->run(count, step);
}

bool is_starting_optional_thread() { return is_starting; }

}  // namespace pageferry
