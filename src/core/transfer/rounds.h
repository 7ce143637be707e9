#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

namespace pageferry {

// A *round* is the scans that go through all memory once. A pass has one, but while writes are
// counted, a long pass has several. They are paced by what the sweep takes, so they slow down with
// the link and stop with it.
class Rounds {
 public:
  // In bytes, and apart from the stretches that are set aside or followed.
  struct Found {
    uint64_t written = 0;  // Only while that is counted.
    uint64_t cold = 0;     // Doubtful, and taken when the sweep comes by.
    uint64_t hot = 0;      // Doubtful, and left out.

    uint64_t backlog() const { return cold + hot; }
  };

  // Before the first round, all memory is taken to be doubtful.
  explicit Rounds(uint64_t memory_bytes) : latest_{.cold = memory_bytes} {}

  // Writes are counted while this is set, and a round then lasts for at least so many bytes.
  void set_least(std::optional<uint64_t> bytes) { least_ = bytes; }
  bool count_writes() const { return least_.has_value(); }

  // Each block that a round finds written has cost the guest a trap. So that the guest has at most
  // two for each block that is taken, a round lasts for half of what the one before has found.
  void begin() {
    Found before = std::exchange(latest_, {});
    wanted_ = std::max(before.backlog() / kRoundsPerBacklog, before.written / 2);
    taken_ = 0;
  }
  void handle_found(const Found& found) {
    latest_ = {latest_.written + found.written, latest_.cold + found.cold, latest_.hot + found.hot};
    all_written_ += found.written;
  }
  void handle_taken(uint64_t bytes) { taken_ += bytes; }

  // Whether scans should by now have been over more than this share of memory.
  bool are_past(double share) const {
    return least_ && static_cast<double>(taken_) > share * static_cast<double>(length());
  }
  // What the sweep is to take during this round.
  uint64_t length() const { return std::max(wanted_, least_.value_or(0)); }
  // As far as it has come.
  const Found& latest() const { return latest_; }
  // A running total.
  uint64_t written_bytes() const { return all_written_; }

 private:
  static constexpr uint64_t kRoundsPerBacklog = 16;

  std::optional<uint64_t> least_;
  Found latest_;
  uint64_t wanted_ = 0;
  uint64_t taken_ = 0;
  uint64_t all_written_ = 0;
};

}  // namespace pageferry
