// The part of an Incoming that stands for agent/migration/lender.cc.

#include "sim/incoming.h"

namespace pageferry::sim {

void Incoming::start_lending() {
  if (record().lend_pages == 0) return;
  vmm_->start_lending(block_fault_bell_, recall_bell_);
  threads_->spawn(serve_block_faults());
  threads_->spawn(serve_recalls());
}

Coroutine<> Incoming::serve_block_faults() {
  for (;;) {
    std::optional<uint64_t> block = vmm_->read_block_fault();
    co_await (block ? threads_->yield() : threads_->wait(block_fault_bell_));
    if (!block) continue;
    note_work();
    PageIndex page = guest_.page_of(*block);
    uint64_t first = guest_.layout().footprint(page).chunks.first.value * kChunkBlocks;
    core()->handle_block_fault(page, (*block - first) * kBlockBytes, now());
    co_await lend();
  }
}

Coroutine<> Incoming::lend() {
  co_await threads_->yield();
  for (std::optional<Loan> loan; (loan = core()->poll_loan());) {
    co_await threads_->yield();
    vmm_->lend(*loan);
    co_await threads_->yield();
    core()->handle_lent(*loan, now());
  }
  if (core()->has_recall()) recall_bell_.ring();
}

Coroutine<> Incoming::serve_recalls() {
  for (;;) {
    while (std::optional<PageRange> pages = vmm_->read_answer()) {
      note_work();
      core()->handle_taken_back(*pages, now());
    }
    Instant next = core()->plan_recalls(now());
    for (std::optional<Recall> recall; (recall = core()->poll_recall());) {
      co_await threads_->yield();
      vmm_->recall(recall->pages);
    }
    co_await lend();
    co_await threads_->wait(recall_bell_, when(next));
  }
}

}  // namespace pageferry::sim
