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

}  // namespace

Result<std::unique_ptr<TakeBackThread>> TakeBackThread::start(const OwnMemory& memory,
                                                              bool realtime) {
  std::unique_ptr<TakeBackThread> self(new TakeBackThread(memory.layout()));
  for (size_t region = 0; region < memory.layout().shapes().size(); ++region) {
    self->regions_.emplace_back();
    if (memory.layout().shapes()[region].page_bytes == kBlockBytes) continue;
    self->regions_.back().emplace(PF_TRY(memory.back_with_small_pages(region)));
  }
  self->thread_ = start_library_thread("pf-take-back", [thread = self.get(), realtime] {
    // Every fault in the process waits while this thread changes a mapping.
    make_punctual("pf-take-back", realtime);
    thread->run();
  });
  return self;
}

TakeBackThread::~TakeBackThread() {
  stopped_ = true;
  bell_.ring();
  if (thread_.joinable()) thread_.join();
}

void TakeBackThread::listen_to(Fd channel) {
  std::scoped_lock lock(mutex_);
  next_channel_ = std::move(channel);
  bell_.ring();
}

void TakeBackThread::run() {
  while (!stopped_) {
    read_recalls();
    Instant next = work();
    send_answers();
    if (next <= now()) continue;
    bell_.wait(next,
               {channel_.get(), static_cast<short>(POLLIN | (answers_.empty() ? 0 : POLLOUT))});
  }
}

void TakeBackThread::read_recalls() {
  if (std::scoped_lock lock(mutex_); next_channel_) {
    channel_ = std::exchange(next_channel_, {});
    answers_.clear();
  }
  while (channel_) {
    Received received = receive(channel_);
    if (received.status == Received::Status::kNothing) return;
    if (received.status == Received::Status::kClosed) {
      channel_ = {};
    } else if (received.message && std::holds_alternative<TakeBack>(*received.message)) {
      accept(std::get<TakeBack>(*received.message));
    }
  }
}

void TakeBackThread::accept(const TakeBack& recall) {
  const Extent& pages = recall.pages;
  if (!layout_.has_pages(pages) || !regions_[pages.region]) return;
  auto job = std::ranges::find(jobs_, pages, &Job::pages);
  if (job == jobs_.end()) job = jobs_.insert(job, {.pages = pages, .patience = kFirstPatience});
  if (!recall.wanted || *recall.wanted - pages.offset >= pages.bytes) return;

  if (job->wanted.size() < kMaxRequests) job->wanted.push_back(*recall.wanted);
  if (job->resting) return lend_wanted(*job);
  auto unwanted = std::find_if(jobs_.begin(), job, [](const Job& j) { return j.wanted.empty(); });
  std::rotate(unwanted, job, job + 1);
}

// Takes one short step, so that a recall that is waited for is soon read. Returns when to go on.
Instant TakeBackThread::work() {
  Instant time = now(), next = kNever;
  for (auto job = jobs_.begin(); job != jobs_.end(); ++job) {
    next = std::min(next, job->due);
    if (job->due > time) continue;
    if (advance(*job)) {
      answers_.push_back(job->pages);
      jobs_.erase(job);
    }
    break;
  }
  return next;
}

// Returns true if the job is done.
bool TakeBackThread::advance(Job& job) {
  LentRegion& region = *regions_[job.pages.region];
  job.resting = false;
  LentRegion::Progress progress = region.take_back(job.pages.offset, job.pages.bytes);
  if (progress != LentRegion::Progress::kStuck) {
    job.rest_at = kNever;
    return progress == LentRegion::Progress::kDone;
  }

  job.rest_at = std::min(job.rest_at, now() + job.patience);
  if (now() < job.rest_at) {
    job.due = now() + kRetry;
    return false;
  }
  lend_wanted(job);
  // A thread that has waited since before the recall is known only once it has trapped again.
  region.wake(job.pages.offset, job.pages.bytes);
  job.resting = true;
  job.rest_at = kNever;
  job.due = now() + job.patience;
  job.patience = std::min(2 * job.patience, kLongestPatience);
  return false;
}

void TakeBackThread::lend_wanted(Job& job) {
  for (uint64_t offset : std::exchange(job.wanted, {})) regions_[job.pages.region]->lend(offset);
}

void TakeBackThread::send_answers() {
  if (!channel_) answers_.clear();
  while (!answers_.empty() && send(channel_, TakenBack{answers_.front()})) answers_.pop_front();
}

}  // namespace pageferry::vmm
