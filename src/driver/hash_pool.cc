#include "driver/hash_pool.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "driver/breaks.h"

namespace pageferry::driver {

HashPool::Client::Client(HashPool& pool, Work work) : pool_(pool), work_(std::move(work)) {
  ScopedLock lock(pool_.mutex_);
  ++pool_.clients_;
  for (std::vector<Client*>& waiting : pool_.waiting_) waiting.reserve(pool_.clients_);
}

void HashPool::Client::request(Channel channel) {
  ScopedLock lock(pool_.mutex_);
  std::vector<Client*>& waiting = pool_.waiting_[std::to_underlying(channel)];
  if (closed_ || std::ranges::count(waiting, this) > 0) return;
  waiting.push_back(this);
  if (pool_.asleep_.empty()) return;
  Event* sleeper = pool_.asleep_.back();
  pool_.asleep_.pop_back();
  lock.unlock();
  sleeper->notify();
}

void HashPool::Client::close() {
  {
    ScopedLock lock(pool_.mutex_);
    if (!std::exchange(closed_, true)) --pool_.clients_;
    for (std::vector<Client*>& waiting : pool_.waiting_) std::erase(waiting, this);
  }
  // A job takes about this long.
  while (running_ > 0) pool_.runtime_.sleep(100us);
}

HashPool::HashPool(Runtime& runtime, unsigned threads) : runtime_(runtime) {
  asleep_.reserve(threads);
  for (unsigned index = 0; index < threads; ++index) {
    threads_->spawn([this, index, event = events_.emplace_back(runtime.make_event()).get()] {
      runtime_.make_punctual(fmt::format("hash-{}", index));
      run(index, *event);
    });
  }
}

HashPool::~HashPool() {
  ScopedLock lock(mutex_);
  stopping_ = true;
  for (const std::unique_ptr<Event>& event : events_) event->notify();
}

void HashPool::run(unsigned index, Event& event) {
  for (Breaks breaks(runtime_);; breaks.take_if_due()) {
    ScopedLock lock(mutex_);
    if (stopping_) return;
    std::erase(asleep_, &event);
    bool urgent = !waiting_[std::to_underlying(Channel::kUrgent)].empty();
    Channel channel = urgent ? Channel::kUrgent : Channel::kBulk;
    std::vector<Client*>& waiting = waiting_[std::to_underlying(channel)];
    if (waiting.empty()) {
      asleep_.push_back(&event);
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
