#pragma once

#include <atomic>
#include <cstdint>

#include "base/units.h"

namespace pageferry {

// Keeps the bound on bulk ahead of a fault by what lanes really write, and when.
//
// LinkScheduler gives each frame a turn, but a thread may be late for it, and would then add its
// frame to those that came after. So a lane also has to pass this gate with each *slice* of bulk.
// A slice counts as queued from then until the link has had the time to carry it, and that time
// begins only when the lane says that it has written it. So the bound holds wherever a thread is
// held up, even inside the kernel's send.
//
// Any thread may call it, and it takes no lock.
class WriteGate {
 public:
  // One packet. A lane seals and sends a slice inside the gate, so the bound has to hold a slice
  // for each of the lanes that it takes to fill the link.
  static constexpr uint64_t kSliceBytes = 64 * kKiB;

  WriteGate(Rate link, uint64_t bulk_bound);

  // The fastest that the link is thought to be.
  void set_rate(Rate link) {
    if (link != rate()) bytes_per_second_.store(link.bytes_per_second);
  }

  // Returns `now` if a slice may be written, and then leave() has to follow. Otherwise it returns
  // when to try again.
  Instant enter(Instant now);
  // The socket has taken so many bytes of that slice, which may be none.
  void leave(uint64_t bytes, Instant now);
  // It has taken bytes that did not enter, such as urgent ones.
  void note_written(uint64_t bytes, Instant now) { book(bytes, now); }

 private:
  Rate rate() const { return {bytes_per_second_.load()}; }
  Instant book(uint64_t bytes, Instant now);

  const uint64_t room_;
  std::atomic<double> bytes_per_second_;
  std::atomic<uint64_t> slices_inside_ = 0;
  std::atomic<Instant> all_ends_{};   // When the link will have carried all that was written,
  std::atomic<Instant> bulk_ends_{};  // and the last bulk of that.
};

}  // namespace pageferry
