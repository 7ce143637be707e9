#include "driver/page_allocator.h"

namespace pageferry::driver {
namespace {

// The kernel zeroes 12 to 20 GB a second on each.
constexpr unsigned kThreads = 4;

}  // namespace

PageAllocator::PageAllocator(Runtime& runtime, const Layout& layout, Allocate allocate,
                             Report report)
    : layout_(layout),
      allocate_(std::move(allocate)),
      report_(std::move(report)),
      threads_(runtime.make_threads()) {
  for (unsigned i = 0; i < kThreads; ++i) threads_->spawn([this] { work(); });
}

void PageAllocator::work() {
  while (std::optional<ChunkRange> window = take_window()) {
    bool is_small = layout_.page_bytes(window->first) == kBlockBytes;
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

ChunkIndex PageAllocator::finish_window(ChunkRange window) {
  std::scoped_lock lock(mutex_);
  unfinished_.erase(window.first);
  return unfinished_.empty() ? next_ : *unfinished_.begin();
}

void PageAllocator::stop() {
  std::scoped_lock lock(mutex_);
  is_stopped_ = true;
}

}  // namespace pageferry::driver
