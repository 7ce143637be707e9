#include "core/faults.h"

#include <algorithm>

namespace pageferry {

void Faults::add(PageIndex page, Instant now) {
  Waiting entry{{page, 1}, now, ++serial_};
  auto known = std::ranges::find(waiting_, page, [](const Waiting& w) { return w.request.page; });
  if (known != waiting_.end()) {
    entry.request.waiters = std::max(known->request.waiters, known->request.waiters + 1);
    entry.since = known->since;
    waiting_.erase(known);
  }
  // A fault that finds no room is not lost: bulk brings every page.
  if (waiting_.size() < kMaxRequests) waiting_.push_back(entry);
}

void Faults::put_first(std::vector<PageRange>& runs) const {
  std::vector<PageRange> awaited;
  for (const Waiting& entry : waiting_) {
    PageIndex page = entry.request.page;
    auto run = std::ranges::upper_bound(runs, page, {}, &PageRange::limit);
    if (run == runs.end() || !run->contains(page)) continue;
    awaited.push_back({page, page + 1});
    PageRange before{std::exchange(run->first, page + 1), page};
    runs.insert(run, before);
  }
  std::erase_if(runs, [](PageRange run) { return run.size() == 0; });
  runs.insert(runs.begin(), awaited.begin(), awaited.end());
}

void Faults::handle_placed(PageRange pages, Instant now) {
  std::erase_if(waiting_, [&](const Waiting& entry) {
    bool served = pages.contains(entry.request.page);
    if (served) times_.add(now - entry.since);
    return served;
  });
}

std::optional<wire::Request> Faults::poll(LaneId lane) {
  auto next = std::ranges::upper_bound(waiting_, asked_[lane.value], {}, &Waiting::serial);
  if (next == waiting_.end()) return {};
  asked_[lane.value] = next->serial;
  return next->request;
}

wire::FaultTimes Faults::times() const {
  return {times_.count(), times_.quantile(0.5), times_.quantile(0.99), times_.max()};
}

}  // namespace pageferry
