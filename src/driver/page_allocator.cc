#include "driver/page_allocator.h"

namespace pageferry::driver {
namespace {

// The kernel zeroes 12 to 20 GB a second on each.
constexpr unsigned kThreads = 4;
constexpr Duration kBetweenLooks = 50ms;

}  // namespace

PageAllocator::PageAllocator(Runtime& runtime, const Layout& layout, Allocate allocate,
                             MustWait must_wait, Report report)
    : runtime_(runtime),
      layout_(layout),
      allocate_(std::move(allocate)),
      must_wait_(std::move(must_wait)),
      report_(std::move(report)),
      threads_(runtime.make_threads()) {
  for (unsigned i = 0; i < kThreads; ++i) threads_->spawn([this] { work(); });
}

void PageAllocator::work() {
  while (std::optional<ChunkRange> window = take_window()) {
    const uint64_t page_bytes = layout_.page_bytes(window->first);
    if (page_bytes == kGiB && !await_turn()) return;
    bool is_small = page_bytes == kBlockBytes;
    Result<> had = is_small ? Result<>() : allocate_(layout_.extent(*window));
    if (!had) report_(std::unexpected(had.error()));
    if (!had || !report_(finish_window(*window))) stop();
  }
}

std::optional<ChunkRange> PageAllocator::take_window() {
  std::scoped_lock lock(mutex_);
  if (is_stopped_ || next_ == layout_.chunk_limit()) return {};
  ChunkRange window = layout_.window(next_);
  unfinished_.insert(window.first);
  next_ = window.limit;
  return window;
}

// Returns false if no more pages are wanted.
bool PageAllocator::await_turn() {
  for (Instant asked = runtime_.now(); !is_stopped_ && must_wait_(asked);)
    runtime_.sleep(kBetweenLooks);
  return !is_stopped_;
}

ChunkIndex PageAllocator::finish_window(ChunkRange window) {
  std::scoped_lock lock(mutex_);
  unfinished_.erase(window.first);
  return unfinished_.empty() ? next_ : *unfinished_.begin();
}

}  // namespace pageferry::driver
