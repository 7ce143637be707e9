#include "guest/report.h"

#include <algorithm>
#include <map>

namespace pageferry::guest {
namespace {

using nlohmann::json;

constexpr std::array kPhaseNames = {"before", "precopy", "postcopy", "after"};

double to_ms(Duration time) { return static_cast<double>(time.count()) / 1e6; }

// Percentiles are by nearest rank, so each is a fault that really happened.
json describe_faults(std::vector<Duration> times) {
  std::ranges::sort(times);
  auto at = [&](size_t per_mille) {
    return times.empty() ? 0 : to_ms(times[(times.size() * per_mille + 999) / 1000 - 1]);
  };
  return {{"count", times.size()},
          {"p50_ms", at(500)},
          {"p99_ms", at(990)},
          {"p999_ms", at(999)},
          {"max_ms", at(1000)}};
}

void add_faults(json& report, const std::deque<Vcpu>& vcpus) {
  std::vector<Duration> network;
  std::vector<Duration> local;
  Duration stall{};
  for (const Vcpu& vcpu : vcpus) {
    for (const Fault& fault : vcpu.faults()) {
      (fault.network ? network : local).push_back(fault.time);
      stall += fault.time;
    }
  }
  report["faults"] = describe_faults(std::move(network));
  report["local_faults"] = describe_faults(std::move(local));
  report["stall_s"] = to_seconds(stall);
}

json describe_phase(const Board& board, const std::deque<Vcpu>& vcpus, Phase phase, Instant time) {
  Period period = board.timeline().period(phase, time);
  std::vector<const Latencies*> parts;
  std::vector<uint64_t> counts;
  for (const Tally& tally : board.truth.tallies()) {
    parts.push_back(&tally.slots[board.timeline().slot(phase)]);
    counts.push_back(parts.back()->count());
  }
  double done = 0;
  double due = 0;
  for (size_t i = 0; i < vcpus.size(); ++i) {
    done += static_cast<double>(counts[i]);
    due += static_cast<double>(vcpus[i].due_in(period).value_or(counts[i]));
  }
  double seconds = to_seconds(period.end - period.begin);
  return {{"per_s", seconds > 0 ? done / seconds : 0},
          {"p99_ms", to_ms(Latencies::percentile(parts, 0.99))},
          {"done_share", due > 0 ? done / due : 1},
          {"done", static_cast<uint64_t>(done)},
          {"due", static_cast<uint64_t>(due)},
          {"seconds", seconds}};
}

// Groups that share a name count as one.
void add_lateness(json& report, const std::deque<Vcpu>& vcpus, Instant time) {
  struct Sum {
    uint64_t late = 0;
    double due_per_s = 0;
  };
  std::map<std::string, Sum> sums;
  for (const Vcpu& vcpu : vcpus) {
    if (vcpu.group().flat_out()) continue;
    Sum& sum = sums[vcpu.group().name];
    sum.late += vcpu.late_by(time);
    sum.due_per_s += vcpu.group().due_per_s();
  }
  double worst = 0;
  report["groups"] = json::object();
  for (const auto& [name, sum] : sums) {
    double late_s = static_cast<double>(sum.late) / sum.due_per_s;
    report["groups"][name] = {{"late_s", late_s}, {"late_ops", sum.late}};
    worst = std::max(worst, late_s);
  }
  report["late_s"] = worst;
}

// While any vCPU has yet to resume, the blackout is still growing.
Duration blackout(const Board& board, Instant time) {
  Instant begin = board.timeline().paused_at();
  if (begin == Instant()) return 0s;
  auto or_still_going = [&](Instant resumed_at) { return resumed_at < begin ? time : resumed_at; };
  Instant end = std::max(begin, or_still_going(board.timeline().resumed_at()));
  for (const Tally& tally : board.truth.tallies()) {
    end = std::max(end, or_still_going(tally.resumed_at));
  }
  return end - begin;
}

}  // namespace

json make_report(const Board& board, const std::deque<Vcpu>& vcpus, Instant time) {
  uint64_t ops_done = 0;
  for (const Tally& tally : board.truth.tallies()) ops_done += tally.ops;
  json report = {{"backing", kBackingNames[std::to_underlying(board.memory.backing())]},
                 {"blackout_ms", to_ms(blackout(board, time))},
                 {"bad_reads", board.truth.ledger().bad_reads.load()},
                 {"double_runs", board.truth.ledger().double_runs.load()},
                 {"ops_done", ops_done},
                 {"waiting_vcpus", board.fault_timer.waiting()}};
  report["dirty_log"] = {{"on", board.dirty_log.is_on()},
                         {"starts", board.dirty_log.starts()},
                         {"blocks_collected", board.dirty_log.blocks_collected()}};
  report["throttled"] = board.throttle.is_on();
  // Counting what was due takes a while, so the phase that is still running goes first.
  for (Phase phase : {kAfter, kPostcopy, kPrecopy, kBefore}) {
    report["ops"][kPhaseNames[phase]] = describe_phase(board, vcpus, phase, time);
  }
  add_lateness(report, vcpus, time);
  add_faults(report, vcpus);
  return report;
}

}  // namespace pageferry::guest
