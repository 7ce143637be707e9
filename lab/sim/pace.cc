#include "sim/pace.h"

namespace pageferry::sim {
namespace {

constexpr Duration kFaultSlack = 5ms;
constexpr double kPayloadShare = 0.995;  // Framing and the pacer's headroom take the rest.
constexpr double kLeastBusyShare = 0.85;
// What the scenarios allow at a run's worst moment, for a link that is itself held up.
constexpr uint64_t kMostPiledUp = 3 * kMiB;

}  // namespace

Instant Pace::enqueue(uint64_t bytes, bool bulk) {
  Instant now = timeline_.now();
  while (!queue_.empty() && queue_.front().ends <= now) queue_.pop_front();
  Instant starts = std::max(now, idle_at_);
  Duration length = rate_.time_for(bytes);
  // Heartbeats after the last payload do not count.
  if (steady_since(idle_at_) && last_payload_ == now) {
    steady_idle_ += starts - std::clamp(excused_until_, idle_at_, starts);
    steady_busy_ += length;
  }
  idle_at_ = starts + length;
  queue_.push_back({starts, idle_at_, bytes, bulk});
  return idle_at_;
}

void Pace::set_rate(Rate rate) {
  rate_ = rate;
  throttled_ = true;
  // What is queued already leaves at the old rate.
  disturb(std::max(timeline_.now(), idle_at_));
}

void Pace::hold_link(Duration length) { idle_at_ = std::max(timeline_.now(), idle_at_) + length; }

void Pace::handle_payload(bool urgent, uint64_t covered_bytes) {
  last_payload_ = timeline_.now();
  if (timeline_.tracing())
    timeline_.trace("  queued: {} KiB of bulk, {} KiB else", queued(true) / kKiB,
                    queued(false) / kKiB);
  if (!urgent) return;
  urgent_bytes_ += covered_bytes;
  if (!steady_since(last_payload_)) return;
  uint64_t ahead = queued(true);
  bulk_ahead_.add(plan_.rate.time_for(ahead));
  timeline_.require(ahead <= (plan_.hiccup_gap ? kMostPiledUp : Plan::kBulkBound), "bulk ahead",
                    "urgent data joined the queue behind {} KiB of bulk, at {:.1f} Gbit/s",
                    ahead / kKiB, rate_.as_gbit());
}

void Pace::check_wait(Mark since, uint64_t page_bytes) {
  if (!steady_since(since.time)) return;
  Duration waited = timeline_.now() - since.time;
  waits_.add(waited);
  if (plan_.hiccup_gap) return;
  // The slack is for the target's link. A slower or longer one takes what it must on top.
  uint64_t bytes = std::max(page_bytes, urgent_bytes_ - since.urgent_bytes) + Plan::kBulkBound;
  // A rate that the pacer has to find out is not used in full.
  double share = throttled_ ? kLeastBusyShare : kPayloadShare;
  Duration allowed = (rate_ * share).time_for(bytes) + 2 * plan_.delay + kFaultSlack;
  if (waited <= allowed) return;
  timeline_.require(false, "fault service", "a vCPU waited {} for a page of {}, and {} would do",
                    format_duration(waited), format_size(page_bytes), format_duration(allowed));
}

void Pace::check_whole_run() const {
  Duration steady = steady_busy_ + steady_idle_;
  if (!plan_.saturating || steady < 2 * kSettleTime) return;
  double share = busy_share();
  timeline_.require(share >= kLeastBusyShare, "busy link", "it was in use for {:.1f}% of {}",
                    100 * share, format_duration(steady));
}

std::string Pace::figures() const {
  auto kib = [&](Duration time) { return plan_.rate.bytes_in(time) / kKiB; };
  auto ms = [](Duration time) { return 1000 * to_seconds(time); };
  return fmt::format(
      "busy {:.1f} %, bulk ahead p99 {} most {} KiB, waits p99 {:.2f} most {:.2f} ms",
      100 * busy_share(), kib(bulk_ahead_.quantile(0.99)), kib(bulk_ahead_.max()),
      ms(waits_.quantile(0.99)), ms(waits_.max()));
}

double Pace::busy_share() const {
  return to_seconds(steady_busy_) / to_seconds(std::max(steady_busy_ + steady_idle_, 1ns));
}

void Pace::disturb(Instant until) { steady_from_ = std::max(steady_from_, until + kSettleTime); }

void Pace::count_missing_lanes(int change) {
  missing_lanes_ += change;
  steady_from_ = std::max(steady_from_, timeline_.now());
}

bool Pace::steady_since(Instant time) const {
  return plan_.punctual && !plan_.costs && missing_lanes_ == 0 && time >= steady_from_;
}

uint64_t Pace::queued(bool bulk) const {
  uint64_t total = 0;
  Instant now = timeline_.now();
  for (const auto& [starts, ends, bytes, is_bulk] : queue_) {
    if (ends <= now || is_bulk != bulk) continue;
    total += starts >= now ? bytes : bytes * (ends - now) / (ends - starts);
  }
  return total;
}

}  // namespace pageferry::sim
