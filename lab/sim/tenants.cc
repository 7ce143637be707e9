#include "sim/tenants.h"

namespace pageferry::sim {
namespace {

constexpr uint64_t kBurstBytes = 32 * kKiB;
constexpr double kGrowth = 0.53 * Plan::Packets::kBytes;  // In each round trip.
constexpr double kCut = 0.7;

}  // namespace

// They have been running for long, so together they fill the path and most of the buffer.
Tenants::Tenants(Timeline& timeline, Dice& dice, Pace& pace, const Plan& plan)
    : timeline_(timeline), pace_(pace), plan_(plan) {
  if (!plan.packets) return;
  uint64_t room = plan.rate.bytes_in(2 * plan.delay) + plan.packets->buffer;
  for (unsigned left = plan.packets->tenant_flows; left > 0; --left) {
    double window = std::lerp(kCut, 1.0, dice.fraction()) * room / plan.packets->tenant_flows;
    timeline_.after({}, [this, &flow = flows_.emplace_back(window)] { send(flow); });
  }
}

void Tenants::send(Flow& flow) {
  for (; flow.in_flight == 0 || flow.in_flight < flow.window; flow.in_flight += kBurstBytes) {
    Instant sent = timeline_.now();
    auto [left, dropped] = pace_.enqueue_for_tenant(kBurstBytes);
    timeline_.at(left + 2 * plan_.delay, [=, this, &flow] {
      flow.in_flight -= kBurstBytes;
      if (dropped == 0) flow.window += kGrowth * kBurstBytes / flow.window;
      if (dropped > 0 && sent > flow.last_cut) {
        flow.window = std::max<double>(kCut * flow.window, kBurstBytes);
        flow.last_cut = timeline_.now();
      }
      send(flow);
    });
  }
}

}  // namespace pageferry::sim
