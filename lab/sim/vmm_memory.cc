// The kernel's side of a Vmm: write tracking and userfaultfd.

#include "sim/vmm.h"

namespace pageferry::sim {

void Vmm::trap(PageIndex page, std::function<void()> retry) {
  waiters_.emplace(page, Waiter{world_.pace.mark(), std::move(retry)});
  faults_.push_back(page);
  fault_event_.notify();
}

bool Vmm::store(PageIndex page, uint64_t block, Content content) {
  auto lent = lent_.find(block);
  (lent != lent_.end() ? lent->second : memory_[block]) = content;
  if (!guest_.plan().untracked_writes) protected_[page.value] = false;
  if (!log_) return false;
  if (world_.timeline.now() < log_misses_until_) {
    log_has_missed_ = true;
    return false;
  }
  BlockMask& logged = logged_[block / kChunkBlocks];
  BlockMask before = std::exchange(logged, logged | BlockMask{1} << block % kChunkBlocks);
  return logged != before;
}

Result<> Vmm::protect(Extent pages, const Report& report) {
  if (!alive()) return {};
  scan(pages, false, report);
  PageRange range = guest_.pages_of(pages);
  std::fill_n(protected_.begin() + range.first.value, range.size(), true);
  return unless_failing();
}

Result<> Vmm::unwritten(Extent pages, const Report& report) {
  PF_TRY(unless_failing());
  if (alive()) scan(pages, true, report);
  return {};
}

void Vmm::scan(Extent pages, bool wanted, const Report& report) const {
  PageRange range = guest_.pages_of(pages);
  for (PageIndex page = range.first; page < range.limit; ++page) {
    PageIndex first = page;
    while (page < range.limit && protected_[page.value] == wanted) ++page;
    if (page > first) report(guest_.layout().extent(PageRange{first, page}));
  }
}

// The blocks lie in one chunk.
void Vmm::note_allocated(Extent pages) {
  uint64_t first = guest_.block_at(pages.region, pages.offset);
  for (uint64_t at = 0; at < pages.bytes; at += kChunkBytes) note_touch(first + at / kBlockBytes);
}

void Vmm::check_allocated(ChunkIndex chunk) const {
  world_.timeline.require(is_allocated(chunk) || guest_.layout().page_bytes(chunk) == kBlockBytes,
                          "nothing waits for zeroing", "chunk {} has no huge page yet",
                          chunk.value);
}

void Vmm::check_writable(std::span<const Content> blocks) const {
  uint64_t first = blocks.data() - memory_.data();
  check_allocated({first / kChunkBlocks});
  uint64_t limit = first + blocks.size();
  auto lent = lent_.lower_bound(first);
  bool writable = lent == lent_.end() || lent->first >= limit;
  for (PageIndex page = guest_.page_of(first), last = guest_.page_of(limit - 1); page <= last;
       ++page) {
    writable &= !is_sealed(page) && !is_mapped(page);
  }
  world_.timeline.require(writable, "no write after sealing", "block {} of chunk {} is written",
                          first % kChunkBlocks, first / kChunkBlocks);
}

void Vmm::note_sealed(PageRange pages) {
  for (PageIndex page = pages.first; page < pages.limit; ++page) {
    world_.timeline.require(!sealed_[page.value], "placed once", "page {} is sealed again",
                            page.value);
    sealed_[page.value] = true;
  }
}

uint64_t Vmm::place(PageRange pages, Wake whom) {
  bool small = guest_.layout().footprint(pages.first).bytes() == kBlockBytes;
  uint64_t first_block = guest_.first_block_of(pages.first);
  uint64_t count = 0;
  for (PageIndex page = pages.first; page < pages.limit; ++page) {
    if (is_mapped(page)) continue;
    guest_.check_page(*this, page);
    if (small && memory_[first_block + (page - pages.first)] == kZeros) continue;
    mapped_[page.value] = true;
    ++count;
  }
  if (whom == Wake::kWaiters) wake(pages);
  return count;
}

void Vmm::open(PageRange pages) {
  has_opened_ = true;
  for (PageIndex page = pages.first; page < pages.limit; ++page) {
    world_.timeline.require(is_sealed(page) || !trapping_, "opened when sealed",
                            "page {} is opened, and is not sealed", page.value);
  }
  place(pages, Wake::kWaiters);
}

void Vmm::check_discardable() const {
  world_.timeline.require(!has_opened_, "right memory", "memory that does not trap is discarded");
}

void Vmm::fill_hole(PageIndex page) {
  if (is_mapped(page) || memory_[guest_.first_block_of(page)] != kZeros) return;
  guest_.check_page(*this, page);
  mapped_[page.value] = true;
  wake({page, page + 1});
}

// A vCPU whose page is still not mapped faults again, and its wait goes on.
void Vmm::wake(PageRange pages) {
  Duration delay{};
  for (auto at = waiters_.lower_bound(pages.first);
       at != waiters_.end() && at->first < pages.limit;) {
    auto& [page, waiter] = *at;
    if (!is_mapped(page)) {
      faults_.push_back(page);
      fault_event_.notify();
      ++at;
      continue;
    }
    world_.pace.check_wait(waiter.since, guest_.layout().footprint(page).bytes());
    if (world_.plan.costs) delay += world_.plan.costs->wake;
    world_.timeline.after(delay, std::move(waiter.retry));
    at = waiters_.erase(at);
  }
}

void Vmm::wake_all() {
  faults_.clear();
  for (const auto& [page, waiter] : waiters_) faults_.push_back(page);
}

std::optional<uint64_t> Vmm::read_fault() {
  // The kernel drops a fault whose thread has been woken.
  while (!faults_.empty()) {
    PageIndex page = faults_.front();
    faults_.pop_front();
    if (waiters_.contains(page)) return guest_.first_block_of(page);
  }
  return {};
}

void Vmm::release() {
  const Layout& layout = guest_.layout();
  for (PageIndex page; page < layout.page_limit(); ++page) {
    if (layout.contains(page)) guest_.check_page(*this, page);
  }
  trapping_ = false;
  wake({{}, layout.page_limit()});
}

}  // namespace pageferry::sim
