// The small pages of a Vmm that is lent to, and vmm/library/take_back.cc.

#include "sim/vmm.h"

namespace pageferry::sim {

void Vmm::start_lending() {
  if (!std::exchange(lending_, true) && alive()) process_.spawn([this] { take_back(); });
  answers_.clear();
  block_faults_.clear();
  for (const auto& [block, retry] : block_waiters_) block_faults_.push_back(block);
}

Content Vmm::view(uint64_t block) const {
  auto lent = lent_.find(block);
  return lent != lent_.end() ? lent->second : memory_[block];
}

bool Vmm::can_touch(uint64_t block) const {
  return !trapping_ || is_mapped(guest_.page_of(block)) || lent_.contains(block);
}

void Vmm::trap_at(uint64_t block, std::function<void()> retry) {
  PageIndex page = guest_.page_of(block);
  if (!lending_ || guest_.layout().footprint(page).bytes() == kBlockBytes) {
    return trap(page, std::move(retry));
  }
  block_waiters_.emplace(block, std::move(retry));
  block_faults_.push_back(block);
  block_fault_event_.notify();
}

std::optional<uint64_t> Vmm::read_block_fault() {
  while (!block_faults_.empty()) {
    uint64_t block = block_faults_.front();
    block_faults_.pop_front();
    if (block_waiters_.contains(block)) return block;
  }
  return {};
}

void Vmm::lend(uint64_t first, uint64_t limit) {
  for (uint64_t block = first; block < limit; ++block) {
    PageIndex page = guest_.page_of(block);
    bool recalled = std::ranges::any_of(recalls_, [&](PageRange r) { return r.contains(page); });
    world_.timeline.require(!recalled && !is_mapped(page), "no loan after recall",
                            "page {} of VM {} is lent from", page.value, guest_.number());
    lent_.emplace(block, memory_[block]);
    guest_.read(*this, block);
    wake_blocks(block, block + 1);
  }
  uint64_t budget = world_.plan.settings.lending.budget_for(guest_.layout().bytes());
  world_.timeline.require(lent_.size() * kBlockBytes <= budget, "lending budget",
                          "{} blocks are lent to VM {}", lent_.size(), guest_.number());
}

void Vmm::recall(PageRange pages) {
  recalls_.push_back(pages);
  recall_event_.notify();
}

std::optional<PageRange> Vmm::read_answer() {
  if (answers_.empty()) return {};
  PageRange pages = answers_.front();
  answers_.pop_front();
  return pages;
}

void Vmm::take_back() {
  for (;;) {
    while (recalls_.empty()) recall_event_.wait(kNever);
    PageRange pages = recalls_.front();
    const Layout& layout = guest_.layout();
    uint64_t first = layout.footprint(pages.first).chunks.first.value * kChunkBlocks;
    uint64_t limit = first + layout.extent(pages).bytes / kBlockBytes;

    std::map<uint64_t, Content> tray(lent_.lower_bound(first), lent_.lower_bound(limit));
    lent_.erase(lent_.lower_bound(first), lent_.lower_bound(limit));
    if (!tray.empty()) process_.sleep(world_.dice.spread(1us, 2ms));
    for (auto [block, content] : tray) memory_[block] = content;
    process_.yield();
    recalls_.pop_front();
    place(pages, Wake::kWaiters);
    wake_blocks(first, limit);
    answers_.push_back(pages);
    answer_signal_.raise();
  }
}

void Vmm::wake_blocks(uint64_t first, uint64_t limit) {
  std::ranges::subrange woken(block_waiters_.lower_bound(first), block_waiters_.lower_bound(limit));
  for (auto& [block, retry] : woken) world_.timeline.after({}, std::move(retry));
  block_waiters_.erase(woken.begin(), woken.end());
}

}  // namespace pageferry::sim
