#include "agent/migration/scanner.h"

#include <algorithm>

#include "os/memfd.h"

namespace pageferry {
namespace {

// A block that is collected early has more time to be written again before it is sent.
constexpr uint64_t kBytesPerCollection = 8 * kMiB;
constexpr uint64_t kLongestReach = 32 * kGiB / kChunkBytes;

}  // namespace

void find_holes(const GuestMemory& memory, const Layout& layout, Findings& found) {
  Extent whole = layout.extent(ChunkRange{found.first, found.first + found.hole.size()});
  for (size_t i = 0; i < found.hole.size(); ++i) {
    uint64_t data = next_data(memory.files()[whole.region], whole.offset + i * kChunkBytes);
    size_t limit = data >= whole.offset + whole.bytes ? found.hole.size()
                                                      : (data - whole.offset) / kChunkBytes;
    for (; i < limit; ++i) found.hole[i] = true;
  }
}

Result<PageScanner> PageScanner::start(const VmmSession& vm, const Layout& layout,
                                       const Fd& own_pagemap, bool vouches) {
  PageScanner scanner(vm, layout);
  if (vouches) {
    scanner.witness_ = PF_TRY(HoleDetector::open(own_pagemap, vm.memory().files()));
  }
  PF_TRY(vm.writes().start());
  return scanner;
}

void PageScanner::watch_for_punches(const std::stop_token& stop) const {
  if (!witness_) return;
  std::span files = vm_->memory().files();
  for (size_t region = 0; region < files.size(); ++region) {
    uint64_t step = std::max(kWindowChunks * kChunkBytes, layout_->shapes()[region].page_bytes);
    for_each_data(files[region], step, [&](uint64_t offset, uint64_t bytes) {
      witness_->watch({region, offset, bytes});
      return !stop.stop_requested();
    });
  }
}

Result<> PageScanner::scan(const Scan& scan, Findings& found) const {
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
  return vm_->writes().protect(pages, [&](Extent run) { found.mark(*layout_, run, true); });
}

Result<> PageScanner::vouch(Extent pages, Findings& found) const {
  if (!witness_) return {};
  auto mark_unwritten = [&](Extent run) { found.mark(*layout_, run, false); };
  Result<> scanned;
  PF_TRY(witness_->unpunched(pages, [&](Extent run) {
    if (scanned) scanned = vm_->writes().unwritten(run, mark_unwritten);
  }));
  return scanned;
}

Result<LogScanner> LogScanner::create(const Layout& layout) {
  uint64_t bytes = layout.chunk_limit().value * sizeof(BlockMask);
  Fd file = PF_TRY(create_memfd("pageferry-dirty-log", bytes));
  GuardedMapping mapping = PF_TRY(GuardedMapping::map(file, 0, bytes));
  std::ranges::fill(mapping.bytes(), std::byte{0xff});
  return LogScanner(layout, std::move(file), std::move(mapping));
}

std::optional<ChunkRange> LogScanner::to_collect(const Scan& scan) const {
  ChunkIndex end = layout_->chunk_limit();
  if (scan.last) return collected_last_ ? std::nullopt : std::optional(ChunkRange{{}, end});
  if (scan.chunks.first == collected_.first && scan.chunks.limit <= collected_.limit) return {};
  return ChunkRange{scan.chunks.first,
                    std::clamp(scan.chunks.first + reach_, scan.chunks.limit, end)};
}

void LogScanner::handle_collected(const Scan& scan, ChunkRange chunks) {
  collected_ = chunks;
  collected_last_ = scan.last;
  uint64_t found = std::exchange(found_bytes_, 0);
  if (found < kBytesPerCollection / 2) reach_ = std::min(2 * reach_, kLongestReach);
  if (found > kBytesPerCollection * 2) reach_ = std::max(reach_ / 2, kWindowChunks);
}

void LogScanner::scan(Findings& found) {
  auto* masks = reinterpret_cast<BlockMask*>(mapping_.bytes().data()) + found.first.value;
  for (size_t i = 0; i < found.written.size(); ++i) {
    found.written[i] = masks[i];
    if (found.written[i] == 0) continue;
    masks[i] = 0;
    found_bytes_ += bytes_of(found.written[i]);
  }
  collected_.first = found.first + found.written.size();
}

}  // namespace pageferry
