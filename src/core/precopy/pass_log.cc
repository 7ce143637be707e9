#include "core/precopy/pass_log.h"

#include <algorithm>
#include <utility>

namespace pageferry {
namespace {

// These are never summed up. The first passes take most of the time, and the last say why it ended.
constexpr size_t kFirstKept = 4;
constexpr size_t kLatestKept = 8;
static_assert(kFirstKept + 2 + kLatestKept <= PassLog::kKept);

PassLog::Entry sum_of(const PassLog::Entry& earlier, PassLog::Entry later) {
  later.number = earlier.number;
  later.count += earlier.count;
  later.began = earlier.began;
  later.length += earlier.length;
  later.sent_bytes += earlier.sent_bytes;
  later.compared_bytes += earlier.compared_bytes;
  later.hot_bytes += earlier.hot_bytes;
  later.half_down += earlier.half_down;
  if (later.decision != earlier.decision) later.decision = Decision::kVarious;
  return later;
}

}  // namespace

void PassLog::add(const Entry& pass) {
  if (size_ == kKept) make_room();
  entries_[size_++] = pass;
}

void PassLog::make_room() {
  auto middle = std::span(entries_).subspan(kFirstKept, kKept - kFirstKept - kLatestKept);
  auto pair = std::ranges::adjacent_find(middle, {}, &Entry::decision);
  size_t index = kFirstKept + (pair == middle.end() ? 0 : pair - middle.begin());
  entries_[index + 1] = sum_of(entries_[index], entries_[index + 1]);
  std::shift_left(entries_.begin() + index, entries_.end(), 1);
  --size_;
}

void PassLog::handle_decision(Decision decision, Instant now) {
  Instant since = std::exchange(half_down_since_, kNever);
  if (decision == Decision::kLinkHalfDown) half_down_since_ = now;
  if (size_ == 0) return;
  Entry& latest = entries_[size_ - 1];
  latest.decision = decision;
  if (since != kNever) latest.half_down += now - since;
}

}  // namespace pageferry
