#include "driver/receive_context.h"

#include <bitset>

namespace pageferry::driver {
namespace {

constexpr size_t kRunsPerTurn = 16;

}  // namespace

bool ReceiveContext::place(std::span<const PageRange> runs, Wake wake,
                           std::optional<LaneId> lane) const {
  std::optional<Error> failure;
  while (!runs.empty()) {
    std::span some = runs.first(std::min(runs.size(), kRunsPerTurn));
    runs = runs.subspan(some.size());
    std::bitset<kRunsPerTurn> is_mapped;
    for (size_t i = 0; i < some.size(); ++i) {
      Extent extent = layout.extent(some[i]);
      // If this fails, the pages stay sealed, and their vCPUs fault again.
      Result<uint64_t> mapped = vm->place(extent, wake);
      is_mapped[i] = mapped == extent.bytes;
      if (!mapped) failure = mapped.error();
    }
    bool wakes_all = false;
    {
      auto locked = core.lock(lane);
      Instant now = environment.runtime().now();
      if (failure) locked->handle_kernel_failure(*failure, now);
      for (size_t i = 0; i < some.size(); ++i) locked->handle_placed(some[i], is_mapped[i], now);
      wakes_all = locked->poll_wake_all();
    }
    if (wakes_all) vm->wake_all();
  }
  return !failure;
}

Result<> ReceiveContext::send(Connection& connection, LaneId lane, const wire::Frame& frame) const {
  if (auto chunks = chunks_asked_for(frame, layout))
    core.tracer().note(lane, TraceEvent{.activity = Activity::kAsked}.with(*chunks));
  return connection.send(frame);
}

}  // namespace pageferry::driver
