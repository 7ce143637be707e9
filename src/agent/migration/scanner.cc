#include "agent/migration/scanner.h"

#include <algorithm>

namespace pageferry {

void find_holes(const GuestMemory& memory, const Layout& layout, Findings& found) {
  Extent whole = layout.extent(ChunkRange{found.first, found.first + found.hole.size()});
  if (!memory.has_small_pages(whole.region)) return;
  for (size_t i = 0; i < found.hole.size(); ++i) {
    uint64_t data = next_data(memory.files()[whole.region], whole.offset + i * kChunkBytes);
    size_t limit = data >= whole.offset + whole.bytes ? found.hole.size()
                                                      : (data - whole.offset) / kChunkBytes;
    for (; i < limit; ++i) found.hole[i] = true;
  }
}

Result<PageScanner> PageScanner::start(const VmmSession& vm, const Layout& layout,
                                       const Fd& own_pagemap, bool precopies) {
  PageScanner scanner(vm, layout);
  if (precopies && !vm.untracked_writes()) {
    scanner.witness_ = PF_TRY(HoleWitness::open(own_pagemap, vm.memory().files()));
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

}  // namespace pageferry
