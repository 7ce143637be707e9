#include "link/meter.h"

#include <algorithm>

namespace pageferry::link {
namespace {

Instant round_down(Instant at, Duration step) { return at - at.time_since_epoch() % step; }

// The union of some windows.
class Cover {
 public:
  explicit Cover(std::vector<Window> windows) {
    std::ranges::sort(windows, {}, &Window::from);
    for (Window window : windows) {
      if (!parts_.empty() && window.from <= parts_.back().to) {
        parts_.back().to = std::max(parts_.back().to, window.to);
      } else {
        parts_.push_back(window);
      }
    }
  }

  Duration overlap(Instant from, Instant to) const {
    Duration sum{};
    for (Window part : parts_) {
      if (part.from < to && from < part.to)
        sum += std::min(to, part.to) - std::max(from, part.from);
    }
    return sum;
  }

  Duration length() const { return overlap(Instant::min(), Instant::max()); }

 private:
  std::vector<Window> parts_;
};

}  // namespace

Meter::Bucket& Meter::bucket_at(Instant at) {
  if (buckets_.size() == kMaxEntries) buckets_.pop_front();
  Instant start = round_down(at, kBucket);
  auto after = buckets_.end();
  while (after != buckets_.begin() && after[-1].start > start) --after;
  if (after != buckets_.begin() && after[-1].start == start) return after[-1];
  return *buckets_.insert(after, {.start = start});
}

void Meter::record_sent(Window busy, uint64_t bytes, Channel channel) {
  if (channel != Channel::kTenant) total_bytes_ += bytes;
  if (channel == Channel::kUrgent) urgent_bytes_ += bytes;
  spread(busy, bytes, channel, 1);
}

void Meter::record_repeated(Window busy, uint64_t bytes, Channel channel) {
  if (channel != Channel::kTenant) repeated_bytes_ += bytes;
  spread(busy, bytes, channel, -1);
}

void Meter::spread(Window busy, uint64_t bytes, Channel channel, int sign) {
  do {
    Bucket& bucket = bucket_at(busy.from);
    Duration left = busy.to - busy.from;
    Duration here = std::min(left, bucket.start + kBucket - busy.from);
    uint64_t share = here == left ? bytes : bytes * here / left;
    bucket.busy += sign * here;
    (channel == Channel::kTenant ? bucket.tenant_bytes : bucket.bytes) += sign * int64_t(share);
    busy.from += here;
    bytes -= share;
  } while (busy.from < busy.to);
}

void Meter::record_queue(Instant at, uint64_t bytes) {
  Bucket& bucket = bucket_at(at);
  bucket.queue_max = std::max(bucket.queue_max, bytes);
}

void Meter::record_bulk_ahead(Instant at, uint64_t bytes) {
  if (bulk_ahead_.size() == kMaxEntries) bulk_ahead_.pop_front();
  bulk_ahead_.push_back({.at = at, .last_joined = at, .bytes = bytes});
}

Meter::Summary Meter::summarise(std::vector<Window> windows) const {
  Cover cover(std::move(windows));
  Summary summary;
  Duration busy{};
  for (const Bucket& bucket : buckets_) {
    Duration inside = cover.overlap(bucket.start, bucket.start + kBucket);
    if (inside == 0ns) continue;
    busy += bucket.busy * inside.count() / kBucket.count();
    summary.bytes += bucket.bytes * inside / kBucket;
    summary.tenant_bytes += bucket.tenant_bytes * inside / kBucket;
    summary.queue_max = std::max(summary.queue_max, bucket.queue_max);
  }
  if (busy > 0ns) summary.busy_share = to_seconds(busy) / to_seconds(cover.length());

  std::vector<uint64_t> ahead;
  for (const Sample& sample : bulk_ahead_) {
    if (cover.overlap(sample.at, sample.last_joined + 1ns) > 0ns) ahead.push_back(sample.bytes);
  }
  if (ahead.empty()) return summary;
  std::ranges::sort(ahead);
  summary.bulk_ahead_samples = ahead.size();
  summary.bulk_ahead_p99 = ahead[(ahead.size() * 99 + 99) / 100 - 1];
  summary.bulk_ahead_max = ahead.back();
  return summary;
}

std::vector<Meter::Row> Meter::series(std::vector<Window> windows) const {
  Cover cover(std::move(windows));
  std::vector<Row> rows;
  for (const Bucket& bucket : buckets_) {
    Instant start = round_down(bucket.start, kRow);
    if (cover.overlap(start, start + kRow) == 0ns) continue;
    if (rows.empty() || rows.back().start != start) rows.push_back({.start = start});
    rows.back().bytes += bucket.bytes;
    rows.back().queue_max = std::max(rows.back().queue_max, bucket.queue_max);
  }
  for (const Sample& sample : bulk_ahead_) {
    Instant start = round_down(sample.at, kRow);
    auto row = std::ranges::lower_bound(rows, start, {}, &Row::start);
    if (row == rows.end() || row->start != start) continue;
    row->bulk_ahead_max = std::max(row->bulk_ahead_max, sample.bytes);
  }
  return rows;
}

}  // namespace pageferry::link
