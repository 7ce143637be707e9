#include "vmm/fence/bounded_store.h"

#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <functional>

#include "base/mutex.h"
#include "os/library_thread.h"
#include "os/wait.h"

namespace pageferry::fence {

// Runs jobs in order. Its thread may outlive the store, for as long as the storage hangs.
class BoundedStore::Worker : public std::enable_shared_from_this<Worker> {
 public:
  // Of the jobs that nobody waits for, two in a row do no more than one if they have the same name.
  struct Job {
    std::function<void()> run;
    std::string_view name;
    bool is_done = false;
  };
  using Ticket = std::shared_ptr<Job>;

  // Without a thread, the job runs at once and without a bound.
  Ticket post(std::function<void()> run, std::string_view name = "") {
    ScopedLock lock(mutex_);
    if (!name.empty() && !jobs_.empty() && jobs_.back()->name == name) return jobs_.back();
    auto job = std::make_shared<Job>(std::move(run), name);
    if (!has_thread()) {
      job->run();
      job->is_done = true;
      return job;
    }
    jobs_.push_back(job);
    has_work_.notify_one();
    return job;
  }

  // Returns false once this job, or the one that is under way, has taken that long.
  bool await(const Ticket& job, Duration patience) {
    ScopedLock lock(mutex_);
    const Instant deadline = std::min(now(), busy_since_) + patience;
    return has_done_.wait_until(lock, deadline, [&] { return job->is_done; });
  }

  // A job that has begun runs to its end.
  void withdraw(const Ticket& job) {
    ScopedLock lock(mutex_);
    std::erase(jobs_, job);
  }

  void end_after(const Ticket& last, Duration patience) {
    const bool is_idle = await(last, patience);
    {
      ScopedLock lock(mutex_);
      is_ending_ = true;
      has_work_.notify_one();
    }
    if (thread_.joinable()) is_idle ? thread_.join() : thread_.detach();
  }

  // The file was not there at first, and no use of it has ended since.
  std::atomic<bool> is_making_file = false;

 private:
  bool has_thread() PF_REQUIRES(mutex_) {
    try {
      if (!thread_.joinable())
        thread_ = start_library_thread("pf-mark", [self = shared_from_this()] { self->work(); });
      return true;
    } catch (const std::system_error&) {
      return false;
    }
  }

  void work() {
    for (ScopedLock lock(mutex_);;) {
      has_work_.wait(lock, [&]() PF_REQUIRES(mutex_) { return is_ending_ || !jobs_.empty(); });
      if (jobs_.empty()) return;
      const Ticket job = std::move(jobs_.front());
      jobs_.pop_front();
      busy_since_ = now();
      lock.unlock();
      retry_if_short(std::ref(job->run));
      lock.lock();
      busy_since_ = kNever;
      job->is_done = true;
      has_done_.notify_all();
    }
  }

  CheckedMutex mutex_;
  std::condition_variable has_work_, has_done_;
  std::deque<Ticket> jobs_ PF_GUARDED_BY(mutex_);
  Instant busy_since_ PF_GUARDED_BY(mutex_) = kNever;
  bool is_ending_ PF_GUARDED_BY(mutex_) = false;
  std::thread thread_;
};

BoundedStore::BoundedStore(std::unique_ptr<MarkStore> store, Patience patience)
    : MarkStore(store->kind(), store->path()),
      store_(std::move(store)),
      patience_(patience),
      worker_(std::make_shared<Worker>()) {
  if (kind() != Kind::kOwnFile) return;
  worker_->post([worker = worker_.get(), path = path()] {
    worker->is_making_file = ::access(path.c_str(), F_OK) != 0 && errno == ENOENT;
  });
}

BoundedStore::~BoundedStore() {
  auto let_go = [store = store_] {
    store->unlock();
    store->end_reservation();
  };
  worker_->end_after(retry_if_short([&] { return worker_->post(let_go); }), patience_.to_let_go);
}

bool BoundedStore::is_spared() const { return may_go_without_ && worker_->is_making_file; }

auto BoundedStore::ask(auto question) const -> decltype(question(std::declval<MarkStore&>())) {
  auto answer = std::make_shared<decltype(question(*store_))>();
  const Worker::Ticket job = worker_->post([=, store = store_, worker = worker_.get()] {
    *answer = question(*store);
    worker->is_making_file = false;
  });
  if (worker_->await(job, patience_.for_a_new_file)) return *answer;
  if (is_spared()) {
    worker_->withdraw(job);
    return fail(Error::Kind::kNotFound, "the storage is slow to make {}", path());
  }
  const Duration patience = has_been_open_ ? patience_.later : patience_.at_first;
  if (worker_->await(job, patience)) return *answer;
  worker_->withdraw(job);
  return fail("the storage of {} has not answered for {} s", path(), patience / 1s);
}

Result<> BoundedStore::probe() {
  return ask([](MarkStore& store) { return store.probe(); });
}

Result<MarkStore::Look> BoundedStore::look(uint32_t vm) {
  return ask([=, is_doubted = is_doubted_.exchange(false)](MarkStore& store) {
    if (is_doubted) store.doubt();
    return store.look(vm);
  });
}

Result<> BoundedStore::lock(uint32_t vm, bool beside_a_reader) {
  Result<> locked = ask([=, is_doubted = is_doubted_.exchange(false)](MarkStore& store) {
    if (is_doubted) store.doubt();
    return store.lock(vm, beside_a_reader);
  });
  is_open_ = locked.has_value();
  if (locked) has_been_open_ = true;
  return locked;
}

// A lock() that has failed here may yet succeed there.
void BoundedStore::unlock() {
  const Worker::Ticket job = worker_->post([store = store_] { store->unlock(); }, "unlock");
  if (is_open_.exchange(false)) worker_->await(job, patience_.to_let_go);
}

// It is in place before any later unlock().
void BoundedStore::reserve(uint32_t vm) {
  const Worker::Ticket job = worker_->post([=, store = store_] { store->reserve(vm); }, "reserve");
  if (!may_be_reserved_.exchange(true)) worker_->await(job, patience_.to_let_go);
}

void BoundedStore::end_reservation() {
  if (!may_be_reserved_.exchange(false)) return;
  worker_->await(worker_->post([store = store_] { store->end_reservation(); }),
                 patience_.to_let_go);
}

Result<> BoundedStore::begin_turn() {
  return ask([](MarkStore& store) { return store.begin_turn(); });
}

// It is called from a destructor.
void BoundedStore::end_turn() {
  retry_if_short([&] { worker_->post([store = store_] { store->end_turn(); }, "end turn"); });
}

Result<Mark> BoundedStore::read() {
  return ask([](MarkStore& store) { return store.read(); });
}

Result<> BoundedStore::write(const Mark& mark) {
  return ask([=](MarkStore& store) { return store.write(mark); });
}

Result<> BoundedStore::flush() {
  return ask([](MarkStore& store) { return store.flush(); });
}

Result<bool> BoundedStore::note_run_under_this_name(bool is_shared) {
  return ask([=](MarkStore& store) { return store.note_run_under_this_name(is_shared); });
}

Result<> BoundedStore::end_former_name() {
  return ask([](MarkStore& store) { return store.end_former_name(); });
}

bool BoundedStore::is_reserved(uint32_t vm) {
  auto question = [=](MarkStore& store) -> Result<bool> { return store.is_reserved(vm); };
  return (is_open_ || !is_file()) && ask(question).value_or(true);
}

bool BoundedStore::has_lapsed_writer() const {
  auto question = [](MarkStore& store) -> Result<bool> { return store.has_lapsed_writer(); };
  return !is_file() && ask(question).value_or(true);
}

bool BoundedStore::is_reserved_as_base() {
  auto question = [](MarkStore& store) -> Result<bool> { return store.is_reserved_as_base(); };
  return !is_file() && ask(question).value_or(true);
}

Result<> BoundedStore::check_is_sound() const {
  return ask([](MarkStore& store) { return store.check_is_sound(); });
}

int64_t BoundedStore::file_system() const {
  return ask([](MarkStore& store) -> Result<int64_t> { return store.file_system(); }).value_or(0);
}

}  // namespace pageferry::fence
