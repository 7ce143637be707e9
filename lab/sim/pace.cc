#include "sim/pace.h"

namespace pageferry::sim {
namespace {

constexpr Duration kFaultSlack = 5ms;
constexpr double kPayloadShare = 0.995;  // Framing and the pacer's headroom take the rest.
constexpr double kLeastBusyShare = 0.85;

}  // namespace

Instant Pace::enqueue(uint64_t bytes, bool bulk) {
  Instant now = timeline_.now();
  while (!queue_.empty() && queue_.front().ends <= now) queue_.pop_front();
  Instant starts = std::max(now, idle_at_);
  Duration length = rate_.time_for(bytes);
  // Heartbeats after the last cargo do not count.
  if (steady_since(idle_at_) && last_cargo_ == now) {
    steady_idle_ += starts - idle_at_;
    steady_busy_ += length;
  }
  idle_at_ = starts + length;
  queue_.push_back({starts, idle_at_, bytes, bulk});
  return idle_at_;
}

void Pace::set_rate(Rate rate) {
  rate_ = rate;
  slowest_ = std::min(slowest_, rate);
  // What is queued already leaves at the old rate.
  disturb(std::max(timeline_.now(), idle_at_));
}

void Pace::handle_cargo(bool urgent, uint64_t covered_bytes) {
  last_cargo_ = timeline_.now();
  if (!urgent) return;
  urgent_bytes_ += covered_bytes;
  if (!steady_since(last_cargo_)) return;
  uint64_t ahead = queued(true);
  timeline_.require(ahead <= Plan::kBulkBound, "bulk ahead",
                    "urgent data joined the queue behind {} KiB of bulk, at {:.1f} Gbit/s",
                    ahead / kKiB, rate_.as_gbit());
}

void Pace::check_wait(Mark since, uint64_t page_bytes) const {
  if (!steady_since(since.time)) return;
  // The slack is for the target's link. A slower or longer one takes what it must on top.
  uint64_t bytes = std::max(page_bytes, urgent_bytes_ - since.urgent_bytes) + Plan::kBulkBound;
  // A rate that the pacer has to find out is not used in full.
  double share = slowest_ < plan_.rate ? kLeastBusyShare : kPayloadShare;
  Duration allowed = (slowest_ * share).time_for(bytes) + 2 * plan_.delay + kFaultSlack;
  Duration waited = timeline_.now() - since.time;
  if (waited <= allowed) return;
  timeline_.require(false, "fault service", "a vCPU waited {} for a page of {}, and {} would do",
                    format_duration(waited), format_size(page_bytes), format_duration(allowed));
}

void Pace::check_busy_share() const {
  Duration steady = steady_busy_ + steady_idle_;
  if (!plan_.saturating || steady < 2 * kSettleTime) return;
  double share = to_seconds(steady_busy_) / to_seconds(steady);
  timeline_.require(share >= kLeastBusyShare, "busy link", "it was in use for {:.1f}% of {}",
                    100 * share, format_duration(steady));
}

void Pace::disturb(Instant until) { steady_from_ = std::max(steady_from_, until + kSettleTime); }

void Pace::count_missing_lanes(int change) {
  missing_lanes_ += change;
  steady_from_ = std::max(steady_from_, timeline_.now());
}

bool Pace::steady_since(Instant time) const {
  return plan_.punctual && missing_lanes_ == 0 && time >= steady_from_;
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
