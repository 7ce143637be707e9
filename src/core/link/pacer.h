#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "core/driving.h"

namespace pageferry {

// A late thread or a lost packet delays the frames of one lane, while a queue delays all. So of
// this many reports in a row, only the most punctual is believed.
inline constexpr int kWitnesses = 6;
// Even on a quiet host, reports of a queue are no more exact than this.
inline constexpr Duration kPrecision = 25us;
// A frame of bulk joins the queue this long before the link needs it, so that a late thread leaves
// no gap. At 25 Gbit, that and a chunk just fit the bound.
inline constexpr Duration kBulkLead = 70us;
// Its lane has its turn this much earlier still, to wake and to seal. WriteGate keeps the bound.
inline constexpr Duration kGatedLead = 60us;

// A schedule of the link, which says when its queue will be empty. No socket can tell us that.
//
// Each frame books the time that it should take. If the link is then reported to have got to the
// frames late, the schedule slips by as much, so that the queue is waited out.
class Pacer {
 public:
  struct Booking {
    Duration place{};  // The time that was booked before it.
    Duration time{};
    uint64_t bulk_bytes = 0;  // In all, with its own.
    Instant starts;

    Instant ends() const { return starts + time; }
  };

  Instant idle_at() const;
  // How much longer the queue was than the schedule said, by the latest reports. A schedule that
  // runs too fast is wrong by as much again before the next ones come.
  Duration slip() const;
  // The bulk that was sent after the furthest frame that has arrived. What a frame has overtaken
  // may be stuck in its lane, but is no longer in the queue.
  uint64_t bulk_in_flight() const { return bulk_bytes_ - furthest_.bulk_bytes; }
  // Nothing if less than `window` is in flight, and otherwise how long to wait. That bounds what
  // piles up when the link stops. All of it may be stuck, so one more frame goes after `timeout`.
  std::optional<Wait> poll_window(uint64_t window, Duration timeout, Instant now) const;

  // Time may also be given back.
  Booking book(Duration time, uint64_t bulk_bytes, Instant earliest);
  void handle_report(const Booking& booking, Instant started, Instant now);
  void handle_lost(const Booking& booking);

 private:
  Duration booked_{};
  Instant counted_idle_at_;
  std::array<Instant, kWitnesses> origins_{};  // When the schedule began, by each report.
  std::array<Duration, kWitnesses> slips_{};
  int64_t reports_ = 0;
  uint64_t bulk_bytes_ = 0;
  Instant last_bulk_;
  Booking furthest_;
};

}  // namespace pageferry
