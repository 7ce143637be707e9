#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "base/units.h"
#include "link/packet.h"

namespace pageferry::link {

struct Window {
  Instant from;
  Instant to;
};

// The record of what one direction of the link did, to be asked about any windows afterwards.
// It is bounded: the oldest entries go after kMaxEntries buckets in use, or as many samples.
class Meter {
 public:
  static constexpr Duration kBucket = 100us;
  static constexpr Duration kRow = 1ms;
  static constexpr size_t kMaxEntries = 4'000'000;

  // Its bytes and its share leave out what crossed a second time.
  struct Summary {
    uint64_t bytes = 0;  // The mover's.
    uint64_t tenant_bytes = 0;
    double busy_share = 0;
    uint64_t queue_max = 0;
    uint64_t bulk_ahead_samples = 0;
    uint64_t bulk_ahead_p99 = 0;
    uint64_t bulk_ahead_max = 0;
  };

  struct Row {
    Instant start;
    uint64_t bytes = 0;
    uint64_t queue_max = 0;
    uint64_t bulk_ahead_max = 0;
  };

  void record_sent(Window busy, uint64_t bytes, Channel channel = Channel::kBulk);
  // Some of what was recorded as sent had crossed before.
  void record_repeated(Window busy, uint64_t bytes, Channel channel);
  void record_queue(Instant at, uint64_t bytes);
  // Urgent data has joined a queue that held none, behind so many bytes of bulk.
  void record_bulk_ahead(Instant at, uint64_t bytes);
  // More has joined while some still waited. The latest sample stands for it too, and so counts in
  // a window that opened in between.
  void extend_bulk_ahead(Instant at) { bulk_ahead_.back().last_joined = at; }

  // The mover's bytes since the start: all of them, those that were repeats, and the urgent ones.
  uint64_t total_bytes() const { return total_bytes_; }
  uint64_t repeated_bytes() const { return repeated_bytes_; }
  uint64_t urgent_bytes() const { return urgent_bytes_; }

  // Windows count as their union. A bucket on the edge of one counts in proportion.
  Summary summarise(std::vector<Window> windows) const;

  // One row for each kRow that touches the windows and in which the link was in use.
  std::vector<Row> series(std::vector<Window> windows) const;

 private:
  struct Bucket {
    Instant start;
    Duration busy{};
    int64_t bytes = 0;
    int64_t tenant_bytes = 0;
    uint64_t queue_max = 0;
  };

  struct Sample {
    Instant at;
    Instant last_joined;
    uint64_t bytes = 0;
  };

  Bucket& bucket_at(Instant at);
  void spread(Window busy, uint64_t bytes, Channel channel, int sign);

  uint64_t total_bytes_ = 0;
  uint64_t repeated_bytes_ = 0;
  uint64_t urgent_bytes_ = 0;
  std::deque<Bucket> buckets_;  // In order of time, with none for idle time.
  std::deque<Sample> bulk_ahead_;
};

}  // namespace pageferry::link
