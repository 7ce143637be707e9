#include "core/lending/spans.h"

#include <algorithm>

namespace pageferry {
namespace {

uint64_t count_spans(const Layout& layout, uint64_t span_bytes) {
  uint64_t count = 0;
  for (auto [bytes, page_bytes] : layout.shapes()) {
    if (page_bytes > kBlockBytes) count += divide_up(bytes, std::max(span_bytes, page_bytes));
  }
  return count;
}

}  // namespace

uint64_t span_bytes_for(const Layout& layout, uint64_t most) {
  uint64_t span_bytes = kChunkBytes;
  while (span_bytes < layout.bytes() && count_spans(layout, span_bytes) > most) span_bytes *= 2;
  return span_bytes;
}

std::vector<Span> cut_into_spans(const Layout& layout, uint64_t span_bytes) {
  std::vector<Span> spans;
  for (size_t region = 0; region < layout.shapes().size(); ++region) {
    auto [bytes, page_bytes] = layout.shapes()[region];
    if (page_bytes == kBlockBytes) continue;
    uint64_t step = std::max<uint64_t>(span_bytes / page_bytes, 1);
    PageIndex limit = layout.page_at(region, bytes);
    for (PageIndex first = layout.page_at(region, 0); first < limit; first = first + step) {
      PageIndex last = first + (std::min(step, limit - first) - 1);
      spans.push_back({{first, last + 1},
                       {layout.footprint(first).chunks.first, layout.footprint(last).chunks.limit},
                       region});
    }
  }
  return spans;
}

}  // namespace pageferry
