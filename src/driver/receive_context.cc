#include "driver/receive_context.h"

#include <bitset>

#include "base/planted.h"

namespace pageferry::driver {
namespace {

constexpr size_t kRunsPerTurn = 16;

// A move keeps its turn through a stall or a cut of this length.
constexpr Duration kStandingLasts = 2s;

// By what the destination tells its source, and has heard from it.
ZeroingTurns::Phase phase_of(const wire::Status& status, wire::Standing standing) {
  using enum ZeroingTurns::Phase;
  if (has_ended(status.stage)) return kCopying;
  if (status.stage >= Stage::kPaused) return kPaused;
  if (!status.may_time_out) return kAboutToPause;
  if (standing.state == wire::Standing::State::kFinishing) return kFinishing;
  return standing.is_waiting() ? kInLine : kCopying;
}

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

void ReceiveContext::exchange_news(wire::Status& status, LaneId lane) const {
  const Runtime& clock = environment.runtime();
  const auto [missing, heard] = [&] {
    auto locked = core.lock(lane);
    return std::pair(locked->missing_bytes(), locked->standing());
  }();
  const ZeroingTurns::Phase phase = phase_of(status, heard);
  const bool in_postcopy = phase == ZeroingTurns::Phase::kPaused;
  status.other_postcopy = host.with_postcopies([&](auto& postcopies) {
    postcopies.handle_progress(attempt, in_postcopy ? missing : 0, clock.now());
    return postcopies.has_other_than(attempt, clock.now());
  });
  host.with_zeroing_turns(
      [&](ZeroingTurns& turns) { turns.handle_news(attempt, phase, missing, clock.now()); });
  status.admission = host.with_grantor([&](Grantor& grantor) {
    // Under the grantor's lock, so that no lane brings older news after another's.
    std::optional standing =
        (PF_BUG(grantor_waits_for_a_file) ? core.lock() : core.glance())->standing();
    if (has_ended(status.stage)) standing.reset();
    const Instant now = clock.now();
    return grantor.handle_standing(attempt, standing,
                                   now + host.options.settings.silence + kStandingLasts, now);
  });
}

Result<> ReceiveContext::send(Connection& connection, LaneId lane, const wire::Frame& frame) const {
  if (auto chunks = chunks_asked_for(frame, layout))
    core.tracer().note(lane, TraceEvent{.activity = Activity::kAsked}.with(*chunks));
  return connection.send(frame);
}

}  // namespace pageferry::driver
