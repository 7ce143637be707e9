#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "base/mutex.h"
#include "driver/seam/runtime.h"

namespace pageferry::driver {

// The threads that compare guest memory for all of a host's migrations. Each channel has threads of
// its own, so that no fault waits for another VM's bulk. A free one serves the client that has
// waited longest.
class HashPool {
 public:
  // One migration's place in the pool, which must outlive it. Any thread may use it.
  class Client {
   public:
    // `work` does one short job of the channel. Several threads may be in it at once, and each
    // tells its number.
    using Work = std::function<void(Channel, unsigned thread)>;

    Client(HashPool& pool, Work work);
    Client(const Client&) = delete;
    ~Client() { close(); }

    // Has `work` called once more, unless a call is waiting already. It does not allocate.
    void request(Channel channel);
    // Waits for the calls of `work` that are under way. There will be no others.
    void close();

   private:
    friend HashPool;

    HashPool& pool_;
    const Work work_;
    std::atomic<unsigned> running_ = 0;
    bool closed_ = false;  // The pool's mutex covers it.
  };

  // It has so many for each channel.
  HashPool(Runtime& runtime, unsigned threads);
  ~HashPool();

 private:
  struct Queue {
    std::vector<Client*> waiting;  // Oldest first.
    // The thread that slept last is woken first, since its core is the likeliest to be awake.
    std::vector<Event*> asleep;
  };

  void run(Channel channel, unsigned index, Event& event);

  Runtime& runtime_;
  // It is taken as the core's lock is let go, in a destructor, so it cannot be a driver::Mutex.
  CheckedMutex mutex_;
  std::array<Queue, 2> queues_ PF_GUARDED_BY(mutex_);  // By channel.
  std::vector<std::unique_ptr<Event>> events_;         // One for each thread.
  size_t clients_ PF_GUARDED_BY(mutex_) = 0;
  bool stopping_ PF_GUARDED_BY(mutex_) = false;
  const std::unique_ptr<Threads> threads_ = runtime_.make_threads();
};

}  // namespace pageferry::driver
