#include "driver/hash_pool.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "driver/breaks.h"

namespace pageferry::driver {

HashPool::Client::Client(HashPool& pool, Work work) : pool_(pool), work_(std::move(work)) {
  ScopedLock lock(pool_.mutex_);
  ++pool_.clients_;
  for (Queue& queue : pool_.queues_) queue.waiting.reserve(pool_.clients_);
}

void HashPool::Client::request(Channel channel) {
  ScopedLock lock(pool_.mutex_);
  auto& [waiting, asleep] = pool_.queues_[std::to_underlying(channel)];
  if (closed_ || std::ranges::count(waiting, this) > 0) return;
  waiting.push_back(this);
  if (asleep.empty()) return;
  Event* sleeper = asleep.back();
  asleep.pop_back();
  lock.unlock();
  sleeper->notify();
}

void HashPool::Client::close() {
  {
    ScopedLock lock(pool_.mutex_);
    if (!std::exchange(closed_, true)) --pool_.clients_;
    for (Queue& queue : pool_.queues_) std::erase(queue.waiting, this);
  }
  // A job takes about this long.
  while (running_ > 0) pool_.runtime_.sleep(100us);
}

HashPool::HashPool(Runtime& runtime, unsigned threads) : runtime_(runtime) {
  for (Queue& queue : queues_) queue.asleep.reserve(threads);
  for (unsigned index = 0; index < 2 * threads; ++index) {
    Channel channel = index < threads ? Channel::kUrgent : Channel::kBulk;
    Event* event = events_.emplace_back(runtime.make_event()).get();
    threads_->spawn([this, channel, index, event] {
      runtime_.make_punctual(fmt::format("hash-{}", index), channel);
      run(channel, index, *event);
    });
  }
}

HashPool::~HashPool() {
  ScopedLock lock(mutex_);
  stopping_ = true;
  for (const std::unique_ptr<Event>& event : events_) event->notify();
}

void HashPool::run(Channel channel, unsigned index, Event& event) {
  for (Breaks breaks(runtime_, channel);; breaks.take_if_due()) {
    ScopedLock lock(mutex_);
    if (stopping_) return;
    auto& [waiting, asleep] = queues_[std::to_underlying(channel)];
    std::erase(asleep, &event);
    if (waiting.empty()) {
      asleep.push_back(&event);
      lock.unlock();
      event.wait(kNever);
      breaks.note_rest();
      continue;
    }

    auto leave = [](Client* client) { --client->running_; };
    std::unique_ptr<Client, decltype(leave)> client(waiting.front());
    ++client->running_;
    waiting.erase(waiting.begin());
    lock.unlock();
    client->work_(channel, index);
  }
}

}  // namespace pageferry::driver
