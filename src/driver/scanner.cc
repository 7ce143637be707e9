#include "driver/scanner.h"

#include <algorithm>

namespace pageferry::driver {
namespace {

// A block that is collected early has more time to be written again before it is sent.
constexpr uint64_t kBytesPerCollection = 8 * kMiB;
constexpr uint64_t kLongestReach = 32 * kGiB / kChunkBytes;

}  // namespace

void find_holes(const LeavingVm& vm, const Layout& layout, Findings& found) {
  Extent whole = layout.extent(ChunkRange{found.first, found.first + found.hole.size()});
  for (size_t i = 0; i < found.hole.size(); ++i) {
    uint64_t data = vm.next_data(whole.region, whole.offset + i * kChunkBytes);
    size_t limit = data >= whole.offset + whole.bytes ? found.hole.size()
                                                      : (data - whole.offset) / kChunkBytes;
    for (; i < limit; ++i) found.hole[i] = true;
  }
}

Result<PageScanner> PageScanner::start(LeavingVm& vm, const Layout& layout, WatchId watch,
                                       bool vouches) {
  std::unique_ptr<PageTracker> tracker = PF_TRY(vm.start_tracking(vouches));
  return PageScanner(std::move(tracker), layout, watch, vouches);
}

Result<> PageScanner::scan(const Scan& scan, Findings& found) const {
  if (scan.last && !vouches_) return {};
  found.watch = watch_;
  auto chunk_at = [&](auto place) { return found.first + (place - found.hole.begin()); };
  for (auto from = found.hole.begin(), end = found.hole.end(); from != end;) {
    auto limit = std::find(from, end, true);
    if (limit != from) {
      Extent pages = layout_->extent(ChunkRange{chunk_at(from), chunk_at(limit)});
      PF_TRY(scan.last ? vouch(pages, found) : protect(pages, found));
    }
    from = std::find(limit, end, false);
  }
  return {};
}

Result<> PageScanner::protect(Extent pages, Findings& found) const {
  found.mark(*layout_, pages, false);
  return tracker_->protect(pages, [&](Extent run) { found.mark(*layout_, run, true); });
}

Result<> PageScanner::vouch(Extent pages, Findings& found) const {
  return tracker_->unwritten(pages, [&](Extent run) { found.mark(*layout_, run, false); });
}

std::optional<ChunkRange> LogScanner::to_collect(const Scan& scan) const {
  ChunkIndex end{log_->masks().size()};
  if (scan.last) return collected_last_ ? std::nullopt : std::optional(ChunkRange{{}, end});
  if (scan.chunks.first == collected_.first && scan.chunks.limit <= collected_.limit) return {};
  return ChunkRange{scan.chunks.first,
                    std::clamp(scan.chunks.first + reach_, scan.chunks.limit, end)};
}

void LogScanner::spare(std::span<const StretchIndex> stretches) {
  for (StretchIndex stretch : stretches) {
    std::ranges::fill(log_->masks().subspan(first_chunk_of(stretch).value, kStretchChunks),
                      kAllBlocks);
  }
}

void LogScanner::handle_collected(const Scan& scan, ChunkRange chunks) {
  collected_ = chunks;
  collected_last_ = scan.last;
  uint64_t found = std::exchange(found_bytes_, 0);
  if (found < kBytesPerCollection / 2) reach_ = std::min(2 * reach_, kLongestReach);
  if (found > kBytesPerCollection * 2) reach_ = std::max(reach_ / 2, kWindowChunks);
}

void LogScanner::scan(Findings& found) {
  PF_CHECK(collected_.first == found.first && found.written.size() <= collected_.size());
  found.watch = watch_;
  std::span masks = log_->masks().subspan(found.first.value, found.written.size());
  for (size_t i = 0; i < found.written.size(); ++i) {
    found.written[i] = masks[i];
    if (found.written[i] != 0) masks[i] = 0;
    found_bytes_ += bytes_of(in_first_pass_ ? kAllBlocks : found.written[i]);
  }
  collected_.first = found.first + found.written.size();
  in_first_pass_ &= collected_.first.value < log_->masks().size();
}

}  // namespace pageferry::driver
