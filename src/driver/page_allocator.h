#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "base/layout.h"
#include "base/result.h"
#include "driver/seam/runtime.h"

namespace pageferry::driver {

// Has the kernel allocate and zero an arriving VM's huge pages, from front to back. It works on
// threads of ordinary priority, so it can go on beside the first pass with the cores that the lanes
// leave. See journal/decisions/zeroing-beside-the-pass.md.
class PageAllocator {
 public:
  using Allocate = std::function<Result<>(Extent)>;
  // Whether a page of 1 GiB, which has waited since that time, still has to.
  using MustWait = std::function<bool(Instant)>;
  // Is told that all huge pages below a chunk are there, or why the next is not. Threads call it at
  // once, so an earlier chunk may follow a later one. It returns false if no more are wanted.
  using Report = std::function<bool(const Result<ChunkIndex>&)>;

  PageAllocator(Runtime& runtime, const Layout& layout, Allocate allocate, MustWait must_wait,
                Report report);
  // Waits for the pages that are being zeroed, and begins no others.
  ~PageAllocator() { stop(); }

  bool is_done() { return threads_->size() == 0; }

 private:
  void work();
  std::optional<ChunkRange> take_window();
  bool await_turn();
  ChunkIndex finish_window(ChunkRange window);
  void stop() { is_stopped_ = true; }

  Runtime& runtime_;
  const Layout& layout_;
  const Allocate allocate_;
  const MustWait must_wait_;
  const Report report_;
  std::mutex mutex_;
  ChunkIndex next_;
  std::set<ChunkIndex> unfinished_;  // The first chunk of each such window.
  std::atomic<bool> is_stopped_ = false;
  const std::unique_ptr<Threads> threads_;
};

}  // namespace pageferry::driver
