// The kernel's side of a Vmm: write tracking and userfaultfd.

#include "sim/vmm.h"

namespace pageferry::sim {

void Vmm::trap(PageIndex page, std::function<void()> retry) {
  waiters_.emplace(page, Waiter{world_.pace.mark(), std::move(retry)});
  faults_.push_back(page);
  fault_bell_.ring();
}

void Vmm::store(PageIndex page, uint64_t block, Content content) {
  auto lent = lent_.find(block);
  (lent != lent_.end() ? lent->second : memory_[block]) = content;
  if (!guest_.plan().untracked_writes) protected_[page.value] = false;
}

Result<std::vector<Extent>> Vmm::protect(ChunkRange chunks) {
  if (!alive()) return std::vector<Extent>();
  std::vector<Extent> written = scan(chunks, false);
  PageRange pages = guest_.layout().pages(chunks);
  std::fill_n(protected_.begin() + pages.first.value, pages.size(), true);
  PF_TRY(unless_failing());
  return written;
}

Result<std::vector<Extent>> Vmm::unwritten(ChunkRange chunks) {
  PF_TRY(unless_failing());
  return alive() ? scan(chunks, true) : std::vector<Extent>();
}

std::vector<Extent> Vmm::scan(ChunkRange chunks, bool wanted) {
  std::vector<Extent> runs;
  PageRange pages = guest_.layout().pages(chunks);
  for (PageIndex page = pages.first; page < pages.limit; ++page) {
    PageIndex first = page;
    while (page < pages.limit && protected_[page.value] == wanted) ++page;
    if (page > first) runs.push_back(guest_.layout().extent(PageRange{first, page}));
  }
  return runs;
}

void Vmm::write(ChunkIndex chunk, unsigned block, Content content) {
  uint64_t index = chunk.value * kChunkBlocks + block;
  PageIndex page = guest_.page_of(index);
  world_.timeline.require(!sealed_[page.value] && !can_touch(index), "no write after sealing",
                          "block {} of chunk {} is written", block, chunk.value);
  memory_[index] = content;
}

void Vmm::note_sealed(PageRange pages) {
  for (PageIndex page = pages.first; page < pages.limit; ++page) {
    world_.timeline.require(!sealed_[page.value], "placed once", "page {} is sealed again",
                            page.value);
    sealed_[page.value] = true;
  }
}

// Small pages that are kept are sealed without a word to the lane.
void Vmm::note_kept(PageRange pages, const Ledger& ledger) {
  for (PageIndex page = pages.first; page < pages.limit; ++page) {
    if (ledger.is_sealed(page)) sealed_[page.value] = true;
  }
}

bool Vmm::place(PageRange pages) {
  bool all_new = true;
  for (PageIndex page = pages.first; page < pages.limit; ++page) {
    all_new &= !is_mapped(page);
    if (!is_mapped(page)) guest_.check_page(*this, page);
    mapped_[page.value] = true;
  }
  wake(pages);
  return all_new;
}

void Vmm::wake(PageRange pages) {
  auto first = waiters_.lower_bound(pages.first);
  auto limit = waiters_.lower_bound(pages.limit);
  for (auto& [page, waiter] : std::ranges::subrange(first, limit)) {
    world_.pace.check_wait(waiter.since, guest_.layout().footprint(page).bytes());
    world_.timeline.after({}, std::move(waiter.retry));
  }
  waiters_.erase(first, limit);
}

void Vmm::wake_all(const Bell& bell) {
  fault_bell_ = bell;
  faults_.clear();
  for (const auto& [page, waiter] : waiters_) faults_.push_back(page);
}

std::optional<PageIndex> Vmm::read_fault() {
  // The kernel drops a fault whose thread has been woken.
  while (!faults_.empty()) {
    PageIndex page = faults_.front();
    faults_.pop_front();
    if (!is_mapped(page)) return page;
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
