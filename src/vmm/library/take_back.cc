#include "vmm/library/take_back.h"

#include <algorithm>

#include "base/limits.h"
#include "os/thread.h"
#include "vmm/library/callback_thread.h"
#include "vmm/socket.h"

namespace pageferry::vmm {
namespace {

constexpr Duration kFirstPatience = 2ms;
constexpr Duration kLongestPatience = 128ms;
// Between two attempts to move a page that is pinned.
constexpr Duration kRetry = 100us;
// Mapping gives way to folding for this long.
constexpr Duration kLongestFolding = 1500us;

bool overlap(Extent a, Extent b) {
  return a.region == b.region && a.offset < b.offset + b.bytes && b.offset < a.offset + a.bytes;
}

auto first_unwanted(auto& jobs) {
  return std::ranges::find_if(jobs, [](const auto& job) { return job.wanted.empty(); });
}

}  // namespace

Result<std::unique_ptr<TakeBackCrew>> TakeBackCrew::start(const OwnMemory& memory, bool realtime) {
  std::unique_ptr<TakeBackCrew> crew(new TakeBackCrew(memory.layout()));
  for (size_t region = 0; region < memory.layout().shapes().size(); ++region) {
    bool huge = memory.layout().shapes()[region].page_bytes > kBlockBytes;
    crew->regions_.push_back(huge ? PF_TRY(memory.back_with_small_pages(region)) : nullptr);
  }
  for (size_t worker = 0; worker <= LentRegion::kTrays; ++worker) {
    const char* name = worker < LentRegion::kTrays ? "pf-take-back" : "pf-recalls";
    crew->threads_.push_back(start_library_thread(name, [=, self = crew.get()] {
      // Faults all over the process wait while a mapping is being changed.
      make_punctual(name, realtime);
      worker < LentRegion::kTrays ? self->work(worker) : self->listen();
    }));
  }
  return crew;
}

TakeBackCrew::~TakeBackCrew() {
  {
    std::scoped_lock lock(mutex_);
    stopped_ = true;
  }
  bell_.ring();
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void TakeBackCrew::listen_to(Fd channel) {
  std::scoped_lock lock(mutex_);
  next_channel_ = std::move(channel);
  bell_.ring();
}

// Only this thread changes the channel.
void TakeBackCrew::listen() {
  for (;;) {
    Received received = channel_ ? receive(channel_) : Received{};
    std::unique_lock lock = lock_eagerly(mutex_);
    if (stopped_) return;
    if (received.status == Received::Status::kMessage) {
      const auto* recall = received.message ? std::get_if<TakeBack>(&*received.message) : nullptr;
      if (recall != nullptr) accept(*recall);
      lock.unlock();
      changed_.notify_one();
    } else if (received.status == Received::Status::kClosed || next_channel_) {
      channel_ = std::exchange(next_channel_, {});
      answers_.clear();
    } else {
      send_answers();
      auto events = static_cast<short>(POLLIN | (answers_.empty() ? 0 : POLLOUT));
      lock.unlock();
      bell_.wait(kNever, {channel_.get(), events});
    }
  }
}

void TakeBackCrew::accept(const TakeBack& recall) {
  const Extent& pages = recall.pages;
  if (!layout_.has_pages(pages) || !regions_[pages.region]) return;
  auto has_it = [&](const Jobs& jobs) {
    return std::ranges::find(jobs, pages, &Job::pages) != jobs.end();
  };
  Jobs& jobs = has_it(busy_) ? busy_ : has_it(folded_) ? folded_ : jobs_;
  auto job = std::ranges::find(jobs, pages, &Job::pages);
  if (job == jobs.end()) job = jobs.insert(job, {.pages = pages, .patience = kFirstPatience});
  if (!recall.wanted || *recall.wanted - pages.offset >= pages.bytes) return;

  if (job->wanted.empty()) jobs.splice(first_unwanted(jobs), jobs, job);
  if (job->wanted.size() < kMaxRequests) job->wanted.push_back(*recall.wanted);
}

void TakeBackCrew::send_answers() {
  if (!channel_) answers_.clear();
  while (!answers_.empty() && send(channel_, TakenBack{answers_.front()})) answers_.pop_front();
}

void TakeBackCrew::work(size_t worker) {
  std::unique_lock lock(mutex_);
  while (!stopped_) {
    Instant next = now() + 1h;
    auto job = choose(next);
    bool folding = job != jobs_.end() || !busy_.empty();
    bool may_map = !folded_.empty() && map_at_ != kNever;
    if (may_map && (!folding || now() >= map_at_)) {
      map(lock);
    } else if (job != jobs_.end()) {
      fold(job, worker, lock);
    } else {
      changed_.wait_until(lock, next);
    }
  }
}

void TakeBackCrew::fold(Jobs::iterator job, size_t worker, std::unique_lock<std::mutex>& lock) {
  busy_.splice(busy_.end(), jobs_, job);
  std::vector<uint64_t> wanted = std::exchange(job->wanted, {});
  lock.unlock();
  bool folded = advance(*job, wanted, worker);
  lock = lock_eagerly(mutex_);

  job->wanted.insert(job->wanted.end(), wanted.begin(), wanted.end());
  if (folded) {
    folded_.splice(job->wanted.empty() ? folded_.end() : first_unwanted(folded_), busy_, job);
  } else {
    jobs_.splice(jobs_.begin(), busy_, job);
  }
}

void TakeBackCrew::map(std::unique_lock<std::mutex>& lock) {
  Extent pages = folded_.front().pages;
  LentRegion& region = *regions_[pages.region];
  map_at_ = kNever;
  if (!jobs_.empty()) changed_.notify_one();
  lock.unlock();
  if (!region.is_whole(pages.offset, pages.bytes) && !region.map_whole(pages.offset, pages.bytes)) {
    std::this_thread::sleep_for(kRetry);
  }
  lock = lock_eagerly(mutex_);
  map_at_ = now() + kLongestFolding;

  // One that the kernel has refused lets the others try.
  folded_.splice(folded_.end(), folded_, std::ranges::find(folded_, pages, &Job::pages));
  std::erase_if(folded_, [&](const Job& job) {
    bool whole = regions_[job.pages.region]->is_whole(job.pages.offset, job.pages.bytes);
    if (whole) answers_.push_back(job.pages);
    return whole;
  });
  send_answers();
  if (!answers_.empty()) bell_.ring();
}

// If no job can be worked on now, brings `next` forward to when one can.
auto TakeBackCrew::choose(Instant& next) -> Jobs::iterator {
  return std::ranges::find_if(jobs_, [&, time = now()](const Job& job) {
    if (std::ranges::any_of(busy_, [&](const Job& b) { return overlap(b.pages, job.pages); })) {
      return false;
    }
    next = std::min(next, job.due);
    return job.due <= time || (job.resting && !job.wanted.empty());
  });
}

// Takes one short step. Returns true if the job is folded.
bool TakeBackCrew::advance(Job& job, std::vector<uint64_t>& wanted, size_t worker) {
  LentRegion& region = *regions_[job.pages.region];
  if (job.resting && !wanted.empty()) {
    for (uint64_t offset : std::exchange(wanted, {})) region.lend(offset);
    return false;
  }
  job.resting = false;
  LentRegion::Progress progress = region.fold(job.pages.offset, job.pages.bytes, worker);
  if (progress != LentRegion::Progress::kStuck) {
    job.rest_at = kNever;
    return progress == LentRegion::Progress::kDone;
  }

  job.rest_at = std::min(job.rest_at, now() + job.patience);
  if (now() < job.rest_at) {
    job.due = now() + kRetry;
    return false;
  }
  // A thread that has waited since before the recall is known only once it has trapped again.
  region.wake(job.pages.offset, job.pages.bytes);
  job.resting = true;
  job.rest_at = kNever;
  job.due = now() + job.patience;
  job.patience = std::min(2 * job.patience, kLongestPatience);
  return false;
}

}  // namespace pageferry::vmm
